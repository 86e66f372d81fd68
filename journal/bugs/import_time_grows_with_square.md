# An import from etcd took time in proportion to the square of the keys

Status: fixed.

**Found by** a model tester of the system's limits.

**How it showed.** 60,000 small keys took 2.4 s, and 240,000 took over 30 s. A million had not finished after 10 minutes, with every writer stopped.

**Cause.** Each page asked for a range that was open at its end, and etcd counts the whole range for each answer. The export's reading back, `tidemark get`, `delete --prefix` and `collections` had the same loop.

**Fix.** All five use `crates/tidemark/src/pages.rs`. It surveys a thirty-second of the keys at a time, without values, and names the end of each page. So etcd visits each key at most about 20 times. A range of up to 32 pages is read as before.

**Test.** `pages::tests::etcd_visits_each_key_a_bounded_number_of_times` counts the visits of a model of etcd. The script is `bugs/scripts/import_time_grows_with_square.py`.

**Cost.** The keys are sent twice. Before 3.7, etcd loads the values for a survey too, a thirty-second of them at a time, as it does for a cache's copy.
