# Ten million objects, and a member's memory

**Result.** Three defaults that stood in the way of 10 million objects now grow with the store. A member returns more of a storm's memory, but **not what its history has left in partly used pages.**
The decisions stand. All figures are single runs on a busy machine.

## Defaults

| Found by reading | Now | Why not otherwise |
| --- | --- | --- |
| The quota of 16 GiB refused the load | Two fifths of the memory of the machine or the control group, less 1 GiB, as the sizing rule allows. It is never below 16 GiB | With no quota, a runaway writer would have all members killed. A lower default on small machines would refuse writes after an upgrade |
| Members compared 8,192 keys every 5 s, so a sweep took 100 minutes | Rounds come up to every 0.42 s, so that it takes 10 minutes up to 12 million keys. By the code's 20 ms for a round, that is a twentieth of a core | A round's contents cannot change, since 0.7.0 takes part |
| A read that waited for the copy got 429 after 15 s | It is held for up to 55 s, while a piece of the copy has arrived in the last 15 | A longer wait for every read would also hold those at a stalled cache |

`ten-million` at a tenth of its size, on eight cores: a member was ready 4.0 s after a start of everything, and nodes had their pods after 4.2. The full cache served after 7.3 s, and after 2.5 when only the caches restarted.
The member peaked at 2.6 GB and the cache at 2.2. No read was refused. A backup took 7.3 s and 355 MiB, its restore 7.3 s, and the start from that 2.0 s.
One core makes a backup, so ten times the data should take over a minute. Nothing limits how long it may take.

## Memory after a storm

A member had 10,000 nodes' objects, and made 280,000 joins on 24 streams. Anonymous memory, in MiB:

| | Before | After the storm | 40 s later |
| --- | --- | --- | --- |
| b8c69d65 | 567 | 692 | 638 |
| Its idle threads hand back their free pages once a minute | 581 | 706 | 619 |

That does nothing for the larger part. With 100,000 pods and 20 s of history, a member went from 362 MiB to 552 after a minute of writes, and stayed there when its history had emptied. With the change it went from 346 to 534.
A cache went from 472 to 639 in both runs. We take it that replaced versions leave holes among the live ones, in every page. Later writes fill those, so it does not grow further.
Returning them would mean moving live values, which needs the allocator to say which pages are sparse. We did not build that, since the sizing rule reserves that memory for the next busy minute anyway.
