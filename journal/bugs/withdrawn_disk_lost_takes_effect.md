# `member disk-lost` says that Ctrl-C withdraws it, but an overruled history then serves again

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** Two of three members died. The third was overruled, confirmed a write, and restarted without its volume. One of the two returned. `tidemark member disk-lost` then printed "still waiting; Ctrl-C withdraws the order", and was stopped that way. When the last member returned, the old history served, and a consistent read lacked the confirmed write, in 2 runs of 2. Without the order, the store kept waiting. It takes an operator who gives the order by mistake, and takes it back as the command offers.

**Cause.** The order is needed only until the empty member has written its `member` file (crates/consensus/src/discovery.rs:105), which takes one tick. The call stays open until there is a leader (`obey` in crates/store/src/orders.rs), and all that time the command calls the order withdrawable (crates/tidemark/src/order.rs:79). By reading, after five minutes it also says "the order is withdrawn" (line 47). The command could end once the order has been used, or say how to undo it: stop that member and mount its volume before the others return.

**Fix.** The command ends as soon as the member has used the order, and prints what it then waits for.

**Test.** `the_word_that_a_disk_is_lost_ends_once_it_cannot_be_taken_back` and `bugs/scripts/withdrawn_disk_lost_takes_effect.py`.

**Cost.** Its end no longer means that the store serves.
