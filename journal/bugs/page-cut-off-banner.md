# No links in the banner of a cut-off node

**Found by** a model that tested the fixes for 0.4.1.

**Symptom.** The banner of a node that was cut off from its peers had no link to them, although they were healthy.

**Cause.** The links came from the latest reply, in which such a node reports every peer as down.

**Fix.** They come from the latest reply with a majority up.

**Cost.** A page that has had no such reply links to all peers, even to those that are down.

**Test.** `test_banner_of_a_node_without_a_majority_links_to_its_peers` in `tests/page/access_test.py`.
