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
