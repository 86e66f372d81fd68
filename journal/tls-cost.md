# What TLS costs a storm

With TLS everywhere, time to fresh should stay within 1.5 times the plain figure. The agents were at 1.4 and the
last controller at 1.7. Handshakes are in [accepting-a-storm](accepting-a-storm.md); they end during the refill.

## Two sizes in rustls

- It asks the socket for 4 KiB at a time, so 40 GB took ten million system calls in the simulator, and every
  refill and Raft stream paid likewise. Both now read ahead. A server's buffer exists only while bytes stream in,
  since a fixed 64 KiB would be 6 GB at 100,000 connections.
- It encrypts 64 KiB for each write, and each write can wake the reader.

Three restarts each, with read-ahead, on 32 Zen 3 cores. The host was busy in the first and third (the virtual CPUs
waited over 100 s), so read down the columns. Plain runs alternated with these.

| | Last controller, s | Caches' core-seconds |
| --- | --- | --- |
| Plain | 4.47, 4.17, 5.74 | 57, 55, 72 |
| TLS, 64 KiB a write | 6.80, 6.96, 9.72 | 89, 91, 120 |
| **TLS, 256 KiB** | 7.32, 6.38, 9.26 | 88, 82, 112 |
| TLS, 512 KiB, and as much in hyper | 7.97, 6.48, 8.73 | 90, 88, 113 |

256 KiB is a small gain, for up to 192 KiB more in each connection that is behind.

## Still missed on that machine

The controllers are at 1.53 to 1.64, and the agents at 1.3 (1.56 in the first round). The machine is short of
processor time, and TLS adds about 27 core-seconds to the caches' 55 and as many to the simulator's 27.

On a Zen 5 machine, whose AES is twice as wide, it adds 6 to 24 and 6 to 10. The last controller took 2.16, 2.23
and 3.99 s there against 2.12, 2.36 and 2.79, beside other work. Its profile, while controllers read:

| | The cipher | Copies in user space | The kernel's copy and page clearing |
| --- | --- | --- | --- |
| Caches | 8% | 15%, rendering included | 18% |
| Simulator | 14% | 11% | 16% |

Every byte is encrypted and decrypted once for each reader, and rustls copies it on both sides. Removing the
server's copy needs our own record encryption or the kernel's, which this kernel lacks. We did neither. Across a
network the blocks are compressed first, and there is a quarter as much to encrypt.
