# An unread body changed a request or its answer

**Found by** independent testers of the API and of public bug reports (models).

**How it showed.** A restoration of one zone without `Content-Length` restored every zone. After a refused chunked request, the next shed on
that connection was answered 400 and opened 100 MW.

**Cause.** The server took a missing length for 0, and parsed an unread body as further requests.

**Fix.** POST, PUT and PATCH need exactly one valid `Content-Length`. A connection ends after any request that was not read to its end.

**Cost.** A write with no body must say `Content-Length: 0`.

**Test.** `test_body_of_unknown_length_gets_one_refusal_and_a_closed_connection`.
