# Pages of trips omitted records

**Found by** independent testers of the API and of the clients' record (models). With slow breakers, pages of one gave 13 of 26 records.

**Cause.** A breaker's `breaker_failed` and `tripped` records had the same sort key, and a cursor excludes its own key.

**Fix.** The key includes the outcome.

**Test.** `Api.PagesHaveBothRecordsOfASlowBreaker`.
