# No alarm while the import was over the published limit

**Found by** earlier work of this round (a model), which listed it as a known issue.

**How it showed.** With the detectors cut off from the substations, `/zones` gave a limit under half of the import, and
`import_limit_exceeded` was not raised.

**Cause.** The alarm called the limit's function with no entries, since the arming matrix is too slow for the thread that reports.

**Fix.** It lists the entries of the interconnectors only, and only while some substation is silent or has a failed path.

**Cost.** In that state, that thread decodes each new table once.

**Test.** `test_unreachable_targets_lower_the_what_if_and_the_import_limit`, on real processes. It failed without the fix.
