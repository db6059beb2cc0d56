# Damaged stores, imported records and edited clusters

## A damaged header or schema

SQLite's checks cover neither `user_version`, `application_id`, the write version nor column names. One wrong
byte there looked like a later format, and the node refused to start. Setting aside every unknown file would
instead discard the stores of a whole cluster after an accidental downgrade. So the schema's text identifies the
format a second time: one unknown identifier is damage, and two are a foreign file. Every later format must
therefore change the schema.

## Imports

A checksum shows only that a record is unchanged. An import now runs the reference verifier on each record,
and so does the reuse of a stored result, because release 0.3.0 may have imported anything.

Rejected: never reusing an imported result. It would also exclude a consistent but false count, which no replay
finds, but a resize is an import, and would lose every stored result. The operator's guide says to import only
trusted backups.

Two more faults of this kind appeared on the way. A record with boot ID 0 and an unknown driver was never
reassigned, and a record could replace the puzzle of an existing job.

## An edited list of nodes

Probing the running nodes is not enough: if they are stopped, or the new ones are started by hand, six empty
nodes form a majority of nine. A `node_count` key would invite the wrong repair, and 0.3.0 clients reject unknown
keys. So the nonce ends with the count. A directory of 0.3.0 has no such nonce; it is protected by the probe, the
cluster ID in each request, the data directory's identity and the refusal of an empty export.

The test of that refusal failed at first, and showed that `NEROLI_CONFIG` overrode `--config`: CLI11 applies
`envname` in subcommands that are not selected. The earlier test of resizing had compared a cluster with itself.

## The cases of an import

An import first reads its jobs from a majority:

| the cluster's job | the imported record |
| --- | --- |
| is deleted | changes nothing |
| exists, but is deleted in the backup | is refused |
| does not exist | is added, after a [claim](../docs/scheduling.md#scheduling) like that of a submission; an unfinished one gets a driver as a new job does |
| has another puzzle, owner or options | is refused |
| is complete | changes nothing; is refused if it has another result or is quarantined |
| has the same or a higher state | changes nothing |
| is unfinished | is refused if it is complete or quarantined; otherwise changes nothing if it has another `submitted_at` |
| otherwise has a lower state | replaces it, except for `submitted_at`, the name, the tag and the priority; is refused if its result contradicts the job's `proven_solution` |

A new solution record is refused if the cluster's job has another puzzle. A failed or cancelled job takes a result only after every node has confirmed that it has stored the job's end, and neither holds nor still writes a searched one. That must take at most 3 s. A searched result outranks, without a quarantine, an imported one that has overtaken it.
