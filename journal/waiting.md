# What waiting costs

Two limits had never been tried at ten times their size. `crowds` now tests both.

**The etcd response budget did not hold.** With 2,560 unread answers of 1 MiB, two kinds of call were never refused, and
each waited with its whole answer until the connection was reset 45 s later:

- A read of one key that a cache passes on. If there is no memory for it, it now becomes a large read, which holds nothing
  while it waits.
- A write that returns values. It cannot be refused once applied, and failing it then would turn a burst from an honest
  client into unknown outcomes. Reserving the largest value beforehand would allow a client only 42 at once. So we count
  them: 128 for a client, before they are applied. An answer with many values can still be large.

**Waiting reads held, at three times the cost that we thought:** 6.5 KB each, or 1.3 GB at the limit. So the limit is now
a flag. `h2load -n 2000000 -c 200 -m 10000` against a filling cache had 200,000 held and the other 1.8 million refused
within 8 s. The cache peaked at 5.0 GB. We think that the rest was streams on their way to a refusal, which only the limit
on each connection bounds.
