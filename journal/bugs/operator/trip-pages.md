# Pages of trips omitted records

**Found by** independent testers of the API and of the clients' record (models). With slow breakers, pages of one gave 13 of 26 records.

**Cause.** A breaker's `breaker_failed` and `tripped` records had the same sort key, and a cursor excludes its own key.

**Fix.** The key includes which of the two was stored first.

**Failed attempts.** With the outcome in the key, in either order, a history of release 0.1.0 read back in another order. The upgrade test showed that.

**Test.** `Api.PagesHaveBothRecordsOfASlowBreaker`.
