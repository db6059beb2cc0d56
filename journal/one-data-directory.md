# One data directory per node

## The problem

`cluster up` ran a node in `node-I`, systemd in `/var/lib/neroli/I`, and `neroli node` wherever it was told. To keep `up` from starting an
empty or outdated store, 0.4.1 inferred which directory had run last: from two markers beside `cluster.toml`, a copy of one, a stamp of
modification times that each transaction renewed, and generated shell scripts. [Each fix](bugs/up-after-service.md) left another case. At the
release, `up` still started an outdated copy whose source had been moved, and refused to start beside another cluster's unreadable service.

Separately, a model that tested 0.4.1 saw `cluster down` end an unrelated process. A locked pid file proves that a node runs, but not that
its number means anything in the caller's PID namespace.

## The decision

`data_dir` in `cluster.toml` says where a node's data is, and no order is inferred. Whoever first runs the node writes it, after the node
has its ports and before it serves. A directory is never written per transaction, so a hung cluster directory cannot stop a store.

A service runs from a read-only copy, so it cannot write the operator's file. Its directory has mode 0744 and an empty file
`cluster-ID`: other users can list names but open nothing. `up` refuses if it sees its own cluster's name beside a `jobs.db`, and ignores
another cluster's. Where an earlier release has left something that could be a store (an unlabelled service directory, or
`node-I.has-jobs`), `up` asks once for `data_dir`. `restart` asks before it stops a node.

A local command scans `/proc` for a `neroli node` whose descriptor 3 is the pid file, and signals through the open `/proc/PID` directory
(`pidfd_send_signal`), so neither a reused ID nor a namespace matters. It even stops a node in a child namespace. Over ssh, a script
repeats that test immediately before each `kill`.

## Options that lost

Only the first was built; the others failed on reading the code or the tests.

| Option | Why not |
| --- | --- |
| `--data-dir` never replaces the `node-I` of `up` | A test of `--bind` runs `up`, `down` and then a node on a new directory, as 0.4.1 allowed. |
| `cluster init` always writes `data_dir`, and any other `--data-dir` is refused | `neroli node --data-dir` after a plain `init` is documented, as is a replacement with a new, empty directory. |
| `--data-dir` always overrides and rewrites the value | In a writable copy of `cluster.toml`, the original would keep naming an outdated `node-I`. So it is refused on an ssh host, and for a relative value without the log of `up` beside it. |
| `up` adopts a service's directory by itself | As root, it would create files that the service cannot open. |
| Mode 0711, so that `up` reads `identity` | My first plan. Existing stores have mode 0644, so every local user could have read the jobs. |
| Keep running `/proc/PID/exe cluster down` over ssh | An old node's program rejects the `data_dir` that a reload has just copied, so the node could not be upgraded. |
| Check the process named in the pid file, then `kill` | It leaves a window for ID reuse, and cannot stop a node of a child namespace. |

## Checks

Clusters of 0.3.0, 0.4.0 and 0.4.1 were started with those programs in four ways: local, over a stand-in for ssh, `neroli node`, and the
unit's command line. All 12 kept their job through the upgrade, and `up` refused wherever another directory had left evidence. No real
systemd was used.

## What an independent test found

A model that had not written the change ran eleven sequences with 0.4.0, 0.4.1 and the new program, each ending with `up` and a request
for a confirmed job. The job got 404 in five that 0.4.1 had handled, and in one that was easy to close:

| Sequence | Cause | Now |
| --- | --- | --- |
| `up`, `down`, then `neroli node` with a mistyped `--data-dir` | The typo replaced `data_dir` for good. | The link `node-I.other` leads to the replaced store, and `up` refuses. |
| `neroli node` with a read-only `cluster.toml`, or one with inline tables | Without `data_dir`, `has_started` was not written either. | It is, and the link leads to the unrecorded directory. |
| `neroli node` with a second file name in the cluster directory | Only `cluster.toml` was recorded. | Any file of the same cluster updates `cluster.toml`. |
| A service of 0.4.1 after the new `up` | Its directory has no label. | `up` reads its `identity` if it may. |
| `neroli node` of 0.4.0, then the new `up` | That release leaves no file. | A `launch.json` without `has_started` counts as used. |

Refusing the mistyped directory was rejected on reading the docs: a replacement starts on an empty directory while the old one exists.

## Cost and what remains

- Releases before 0.5.0 reject a `cluster.toml` with `data_dir`, also as clients. A comment or a second file would avoid that, but then an
  old `up` or `neroli node` would start the node on another directory. A client's older copy of the file keeps working.
- Nothing reveals a node that ran from a copy of `cluster.toml` outside `/var/lib/neroli`. As before, `up` then starts `node-I`, outdated
  or empty; the other data stays untouched. The catch-up rule cannot help if that happens to all nodes.
- Once `data_dir` is set, a service directory without a label is ignored if it is unreadable, so a service of an earlier release that runs
  later can go unnoticed. So does `neroli node` of 0.3.0 or 0.4.0 after their `up`.
- A shell has no process handle. Over ssh, an ID would have to be reused between two consecutive built-in commands.
- Any command that runs as PID 1 now exits on SIGTERM and SIGINT, which the kernel otherwise ignores for it.

## Where `up` looks for a second store

`cluster up` looks in the systemd unit's directory, and follows the
link `node-I.other`, which `neroli node` creates when it changes `data_dir` or cannot write it.
