# TOOL-3: `down` and `restart` failed to act, and some ssh hosts failed

**Found by** a model that tested 0.4.0.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `down` could not stop a node after a full disk. | `tar` had truncated the installed program. | Files are extracted to a staging directory and then renamed. |
| `down` failed under another program name. | It ran the remote file with its own name. | It runs the running node's executable, through `/proc`. |
| `restart` reported success and restarted nothing. | The old process answered the probe of the new one. | It confirms the stop, as `down` does. |
| A host with an IPv6 address lacked libraries. | The colons split `LD_LIBRARY_PATH`. | The path is relative. |
| A moved host lost its ssh user. | Users were stored by host. | `launch.json` records each node's host, and a new host inherits the user. |
| One node that could not start made `up` stop the others. | The local launcher undid every failed start. | It does so only for a new local cluster. |
| With a replaced token, an upgrade ended the nodes of 0.3.0, and restarted those of 0.4.0 one at a time. | A node that refuses the token hides its version. | Only a process that handles SIGHUP gets it, and `restart` checks the versions again after the reload. |
| A hung host turned an upgrade into an outage. | ssh commands had no timeout. | They have one. An upgrade finds such a host before it stops any node, and skips it. |

A review also found that a node whose process ID could not be written kept running, and that the package did not require
`procps`, whose `kill` the unit's `ExecReload` runs.

**Failed attempts.** A model that tested the first fix found that it took a node that refused the token for stopped, that a
full cluster directory left an upgrade's nodes stopped, and that ssh users did not follow machines that took each other's addresses.

**Cost.** A host needs room for two copies of the program during a copy.

**Tests.** `ServiceTest` and `EarlierReleaseTest` of `tests/cli/launch_test.py`, and `tests/cli/ssh_test.py`.
