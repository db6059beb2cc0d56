# A refused allocation ended the node

A tester (a model) lowered the data limit of a running node far below `--memory`. The next large search threw `std::bad_alloc`, which nothing caught.

**Rejected.** Catching it around tasks: any allocation can throw, also halfway through an update of tables that searches share, and a wrong count is worse than an exit.

**Fix.** A node maps its headroom once more as address space that it never touches. A refused allocation unmaps that reserve and succeeds. Each step then ends at its next
report of progress, like one with a full disk, so other nodes continue the search, or the job fails with the cause. The monitor maps the reserve, or a quarter of it, again once that fits.

**Cost.** Up to 256 MiB of address space, and one relaxed load per batch.

**Still open** (`known_bug_failed_allocation`). The node exits if the reserve does not suffice: one allocation exceeds it, the limit lies further below the current size, or work outside a step, such as the
construction of a bound, uses it up. SQLite, OpenSSL and Zstandard call `malloc` themselves, and do not take the reserve.

**Test.** `test_refused_allocation_ends_the_search_but_not_the_node` in `cli_limits`.
