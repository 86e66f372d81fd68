# 100,000 whole nodes

## The question

**Does a fleet's time to fresh stay flat as edges are added?** One machine of 32 cores holds about an eighth of `ultra`, and its servers and clients then
compete for cores and share no link. What three members and three full caches do for 24 edges, over real links, shows only on about 50 machines.
So we run an eighth of the fleet on three edges, and then all of it on 24, with the same machines for each role.
