# The pacer's floor ran away, and flooded a slow link

Status: fixed. No release had it.

**Found by** logging the pacer's steps in [a relist with one slow link](../slow-link-in-relist.md).

**How it showed.** In 9 of 14 relists, the floor of an edge on a link of 12 MB/s rose to between 59 and 250. Its feed then lagged by up to 52 s, and the balancers took it for dead and closed thousands of watches. No answer was wrong.

**Cause.** [The floor](stolen_host_paces_link_to_nothing.md) doubles when a queue forms near it and goes again. A step with too few late samples counted as the queue's end, and on a slow link a quarter of the steps have no sample at all.
So one standing queue looked like many short ones, and each doubling kept the rate near the floor. The model had missed it, since it takes a sample in every millisecond.

**Fix.** While under 15% of the latest samples are on time, the floor does not double, and halves every 0.2 s.
In the model, a host that stalls for 20, 40 or 80 ms at a time uses 0.77, 0.65 and 0.45 of its link over 40 seeds, against 0.75, 0.66 and 0.48 before.

**Test.** `steps_without_a_sample_do_not_hide_a_queue_that_stays`, in which the pacer sent 248 MB/s while every write was late.
