# Where the time goes

## The question for more machines

**Where does the main job's time go at full size, and how far is that from what the machines allow?** Full size is 20,000 stock nodes, 400,000 pods, six caches that were away for 30 s,
one of them slow, and an add-on on every node. That needs [about 300 GB](kubernetes-at-full-size.md), and loopback hides etcd's links, so one machine cannot say.
In the earlier runs the clients' own machines were saturated. A real node has its own processor, so this time each 1,000 nodes get a machine, in place of each 2,500.
