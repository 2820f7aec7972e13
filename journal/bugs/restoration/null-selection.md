# A restoration with `"feeders": null` closed every shed feeder

**Found by** an independent tester (a model).

**How it showed.** A client encoded its empty selection as null.

**Cause.** The API takes null for an absent member, and without the list a restoration covers every feeder.

**Fix.** Null is refused for each list of feeders, for `expected_shed_revision` and for the preview's `load_mw`. Only `zone` is documented as nullable.

**Test.** `test_a_null_selection_is_refused`.
