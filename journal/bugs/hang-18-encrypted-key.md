# HANG-18: a reload with an encrypted key stopped the node

**Found by** a model that tested 0.4.0. After SIGHUP, a node whose `http.key` had a passphrase answered nothing.

**Cause.** OpenSSL's default callback asks the terminal for the passphrase, on the event thread.

**Fix.** The callback returns an empty passphrase. The load fails, the error asks for an unencrypted key, and the node
keeps its previous certificate.

**Cost.** A node in the foreground no longer prompts for a passphrase at its start, which the manual never offered.

**Test.** `HttpServerTest.RejectsAnEncryptedKeyWithoutReadingAPassphrase`.
