# `cli_ssh` failed now and then

**Found by** CI: one of its ssh hosts refused the connection, while the others worked.

**Cause.** The test chose a port that was free on 127.0.0.1, and sshd listens on five addresses. It skips one on which the port is
in use. The socket that held it in that run is unknown; holding ports on 127.0.0.2 gives the same failure.

**Fix.** The test reserves the port on every address until it ends. No check changed.

**Test.** In a network namespace with 400 ephemeral ports, of which 390 were bound on 127.0.0.2, the test failed before and passed after.
