# SEC-3: chunked requests without a token shut out all clients

**Found by** a model that tested 0.4.0. It opened 140 connections, each with the header of a chunked `GET /healthz`
and no body. Clients and monitoring then got no answer.

**Cause.** An admitted request cannot be evicted while its body is read. A public request is admitted without a token,
with a body limit of 0, but a chunked body's size is unknown until it ends.

**Fix.** A request whose body must be empty is answered without reading the body, and its connection then closes.

**Rejected.** Keeping such a connection evictable while it reads would still parse up to 64 KiB of trailer fields
for a client without a token.

**Cost.** None measured. A chunked body of a `GET` is ignored instead of getting 413.

**Test.** `HttpServerTest.AnswersAndClosesWithoutWaitingForABodyThatMustBeEmpty`.
