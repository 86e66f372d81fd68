# Moving clients no faster than the next cache takes them

**Result.** A stopping cache sends its connections away one after another, with its port open. A cache that starts meanwhile raises its weight slowly.
Healthy caches share one budget for what they send to a peer. [The runs of 100,000 nodes](ultra.md#lost-watches-and-late-events) showed the need.
