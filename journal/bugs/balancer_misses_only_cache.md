# Some held clients never reached the one cache that was back

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** Behind `deploy/haproxy.cfg`, 14 of 90 connections that were held during an outage were closed, although one of three caches was back after 2 s.

**Cause.** The servers of the backend `starting` were unchecked, and a retry avoids only the last one. A client between two dead ones on the hash ring went back and forth.

**Fix.** A cache that does not listen is taken out of that backend a second after another has begun to.

**Test.** The script, which needs HAProxy. It ran with 2.6.12.

**Cost.** The file names each cache in one more line.

**Tried and failed.** Nothing.
