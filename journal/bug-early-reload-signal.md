# SIGHUP ended a node or worker that had just started

**Found by** a model that tested the operator's tools of the unreleased 0.4.1.

**Symptom.** SIGHUP within 6 to 20 ms of the start ended the process.

**Cause.** The handler was installed after the static initializers, the command line and the configuration. It was also removed before the exit.

**Fix.** `node` and `worker` block SIGHUP before their static initializers, and unblock it only while the handler exists. An early signal then causes a reload.

**Still open.** No code of the program runs during `execve` and dynamic linking, so a signal in that time still ends it: `tests/known_bugs/reload_during_exec.py`. Only the sender or the parent process can avoid that.

**Tests.** The two `defers_an_early_reload` tests in `tests/cli/node_start_test.py`.
