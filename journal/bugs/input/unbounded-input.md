# Input without a login, or a blocked log, crashed or hung a daemon

**Found by** an independent tester who worked from public bug reports (a model). The last two rows come from reading the code.

| how it showed | cause | fix |
| --- | --- | --- |
| A `Range` header crashed a controller with a 2 MiB stack. | cpp-httplib parses it with a recursive regular expression. | The line is removed before the library sees it. |
| A TOML key of 100,000 parts crashed a reload. | toml++ recurses for each part. | Keys of over 16 parts are refused first. The first check missed a key after a multi-line string. |
| With a full log pipe, SIGTERM left the process running. | The exit joined the log's thread. | It waits for 1 s at most. |
| With a full log pipe, a partly copied `users.toml` hung the API. | The error was written under the authentication lock. | It goes through a `Log`. |
| Not measured: a 32 KiB header can be thousands of parsed fields, on each of 2,048 connections. | Only bytes were limited. | At most 128 lines and query parameters. |
| Not measured: threads of closed connections, and logins, could queue without a limit. | They wait for a core or for the password check. | At most 2,304 threads and 128 waiting logins. No test covers these two. |

**Tests.** `test_range_header_is_not_parsed`, `test_too_many_fields_close_the_connection`, `Provisioning.RefusesAKeyOfUnboundedDepth` and
`LogDeathTest.ProcessExitsAlthoughNothingReadsTheLog`.
