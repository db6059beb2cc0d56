# A rolling update beside a pending pod stopped the service

**Found by** a model that tested the Kubernetes manifests of 0.5.0.

**Symptom.** One pod of three was pending. An update replaced a second one, which then waited for the first, although its volume was intact.
The guide said that this takes a majority of restarts.

**Cause.** A pod has no kernel keyring, so each restart counts as a reboot. A StatefulSet's update ignores the disruption budget.

**Fix.** The StatefulSet has `OnDelete`, and the guide's loop deletes a pod only while all are ready. Evictions already obey the budget.
No Kubernetes has run this; `install_kubernetes` only checks the field, and restarts the pods in that way.

**Cost.** A new image or `kubectl rollout restart` no longer replaces the nodes.

**Still open.** A crash of a pod, or the reboot of a host, beside an absent node of three needs that node or `cluster recover`. The store may have been
rolled back, and nothing else knows what the node has acknowledged.

**A design that failed on paper.** A node that stops could leave its note with the running nodes.

- If any of them may vouch for it, node 1 restarts with node 0 while node 2 is cut off, accepts a job, is rolled back, and restarts with node 2. The job gets 404.
- If one fixed set must vouch, the keyring's note is such a second witness, and has to be erased. Then a stop of all processes needs all nodes again.

It would be safe only where there is no keyring, and only for a planned stop, which the manifests now avoid.

**Why no rule for a clean stop is both safe and free.** Let node 2 be dead, and node 1 stop cleanly and reboot beside node 0. Compare:

1. Nothing else has happened.
2. Node 0 was cut off meanwhile. Node 1 restarted without a reboot, node 2 returned, and the two confirmed a job. Then node 2 died, and node 1 rebooted on a snapshot from its clean stop.

Nodes 0 and 1 hold the same bytes in both cases, whatever node 1 wrote or told node 0 at its stop. Serving in the first case thus answers 404 in the second.
The only way out is to forbid the restart in the second case: node 1 must give up its note when it stops, and then depends on node 0 alone. That trades
this outage for another, in which nodes 1 and 2 can no longer start without node 0, and a stop cannot know which of the two will follow. It was not built.

**Test.** `CatchUpTest.RebootBesideADeadNodeNeedsNoOperator`, an expected failure.
