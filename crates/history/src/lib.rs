//! The versioned key space and event window shared by the store and the cache.
