# Sending 2 GB to twenty controllers

## The problem

Controllers are 0.25% of the clients and 95% of the bytes. They arrive within 250 ms of each other,
but each gets its own snapshot, since each must pass its own barrier.

Sharing one older snapshot and sending the changes since before the closing bookmark would be simplest.
But clients expect only ADDED events inside an initial state, so we share blocks
instead: they are cut at keys chosen by hash and named by the exact versions in them, and a write
spoils only its own block. In one storm on separate machines, 83 to 86% of blocks were reused.

## On loopback

Seconds until the last controller is fresh, Tidewater, 32 idle cores, commit `886aa6e`. Each design ran
four times, twice with each kind of refill.

| Design | Raw refill | Compressed refill |
| --- | --- | --- |
| Each reader renders its own chunks | 4.95, 4.57 | 4.47, 4.54 |
| Shared plain blocks, rendered by the first reader to need one | 4.33, 4.42 | 5.22, 3.79 |
| Shared plain blocks, rendered ahead on a thread pool | 5.35, 5.76 | 5.30, 4.86 |

We kept the second. Its 5.22 came in a run whose virtual CPUs waited 58 s for the host, against 3 to
19 s in its other three. We had expected the third to win, by taking rendering off each reader's path.
Handing 128 KB to another core and back costs more than rendering it. The losers left in `4c57a8b`.

gzip is off towards loopback by default, by reasoning and not by measurement: a reader inflates far
more slowly than the 0.7 GB/s at which it gets plain bytes here.

## What is left is the kernel's

About 70% of a cache's time in this phase is the kernel allocating, clearing and filling socket buffers. These
were tried as in [admission](admission.md), six restarts each:

| Change | Last controller, s | Caches' core-seconds | |
| --- | --- | --- | --- |
| None | 3.79 (3.67–4.10) | 53 | |
| Reno on loopback, where the system's BBR paces by timer | 3.65 (3.58–4.04) | 50 | Kept, and in all below |
| A reader renders a later block while its own is being made | 3.64 (3.34–3.91) | 50 | Kept: it is only a constant |
| Blocks of 512 KiB | 3.64 (3.47–3.80) | 50 | |
| 1 MiB unsent in the kernel | 3.68 (3.55–3.95) | 50 | |
| 512 KiB queued in hyper | 3.61 (3.48–3.65) | 48 | Every stalled reader would hold it |

Readers used to count references to each record that they passed. They now borrow them, and only a block's maker
counts. That removes a few percent of the profile, too little to show in these times.

Readers drift further apart than the plain blocks kept, so each is rendered one to three times. Keeping 15% of the
live data instead of 5% made it once, and saved about 2% for 200 MB. They now [go in a convoy](relist-once.md).

We expected most from `sendfile` out of a memory file. In a bare program with twenty senders it cost them 6.5 to
8.7 core-seconds for 41 GB, against 7.7 to 8.9 for `write`, and the readers more. Probably counting references to
4 KiB pages costs what copying them does. It was not built.

## Across a network

Blocks are deflated once at level 2, sync-flushed, and spliced into one gzip member for each reader.
On 47 machines the controllers' first sync took 48 s with plain blocks (one run) and about 5 s with these.

At first only answers of 4 MB or more were compressed, since nobody shares an agent's answer. On a
thousand machines those answers were most of what left a cache, and the links dropped packets. They
are now compressed from 64 KiB, each for itself. A piece says whether it is live, since judging by its
size left up to 48 KiB at the end of each answer uncompressed.
