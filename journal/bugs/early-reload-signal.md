# SIGHUP ended a node or worker that had just started

**Found by** a model that tested the operator's tools of the unreleased 0.4.1.

**Symptom.** SIGHUP within 6 to 20 ms of the start ended the process.

**Cause.** The handler was installed after the static initializers, the command line and the configuration. It was also removed before the exit.

**Fix.** `node` and `worker` block SIGHUP before their static initializers, and unblock it only while the handler exists. An early signal then causes a reload.

The unit's `ExecReload` waits until `/proc/PID/status` shows the handler. systemd takes an end by SIGHUP for a clean one, and would not
restart the node. The `cluster` commands already signal only a process that has the handler.

**Rejected.** `env --block-signal=HUP` in `ExecStart`: `env` has the same window while it is loaded.

**Still open** for a plain `kill`. No code of the program runs during `execve` and dynamic linking, so a signal in that time still ends it: `tests/known_bugs/reload_during_exec.py`. Only the sender or the parent process can avoid that.
Static linking would only shorten the window, because the default action already applies between `fork` and `execve`. The unit now restarts a node that ends so.

**Tests.** The two `defers_an_early_reload` tests and `test_reload_of_the_service_waits_for_the_signal_handler` in `tests/cli/node_start_test.py`.
