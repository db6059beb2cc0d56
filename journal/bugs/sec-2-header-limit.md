# SEC-2: a header could have any size

**Found by** a model that tested 0.4.0. A client without a token sent headers of 16 MiB, and a node with
`--memory 64MiB` grew to 1,162 MiB.

**Cause.** Beast 1.81 applies `header_limit` to the bytes that its parser has not consumed. If each read ends just
after a field, the parser consumes that field and the count starts again. The start line and the fields also had
16 KiB each.

**Fix.** The session feeds the parser itself and adds up what it consumes. It also allows at most 256 fields: a parsed
field takes about 80 bytes, so 4,000 empty ones on each of 128 connections would take 40 MiB within the byte limit.

A second model passed that limit with 15,000 trailer fields, and reached 90 of 64 MiB. The fields are now freed when the body ends.

**Rejected.** Reading up to the empty line before parsing is shorter, but a client that sends TLS to a plain port then
waits 30 s instead of getting 400.

**Cost.** A request with over 256 header fields gets 413.

**Tests.** `HttpServerTest.LimitsTheWholeHeaderHoweverItIsSplit` and `LimitsTheNumberOfHeaderFields`;
`tests/cli/request_memory_test.py`.
