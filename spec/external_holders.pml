/*
 * One worker's entry in the holder record (src/cluster/external_holders.cc), and one job.
 *
 * Property: a deletion that does not name the worker finds no file of the job on it.
 *
 * The worker can stop answering at any time, and is then unlisted. The coordinator can fail at any
 * time, so it sends a share only once the entry is committed.
 */

bool is_granted;      /* The worker is in the job's share. */
bool is_grant_unsaved;
bool is_share_sent;
bool was_granted; /* At any time since the last poll began. */
bool has_entry;
bool has_files;
bool is_listed = true;
bool is_deleted;

active proctype Cluster() {
end:
  do
  :: d_step {
      is_listed && !is_deleted && !is_granted ->
      is_granted = true;
      is_grant_unsaved = true;
#ifndef OMIT_GRANTS_DURING_POLL
      was_granted = true
#endif
    }
#ifdef OMIT_COMMIT_BEFORE_SHARE
  :: d_step { is_granted -> is_share_sent = true }
#else
  :: d_step { is_granted && has_entry -> is_share_sent = true }
#endif
  :: d_step { is_share_sent && !is_deleted -> has_files = true }
  :: d_step { is_granted = false; is_share_sent = false } /* The files can outlast the share. */
  :: is_grant_unsaved = false /* The coordinator fails. */
  :: d_step { is_listed && !is_granted -> has_files = false }
  :: is_listed = false
  :: is_listed = true
  :: d_step { is_grant_unsaved -> has_entry = true; is_grant_unsaved = false }
  :: d_step { /* A listed worker is asked, and deletion.pml covers its confirmation. */
      is_deleted = true;
#ifdef OMIT_ENTRY
      assert(is_listed || !has_files)
#else
      assert(is_listed || has_entry || !has_files)
#endif
    }
  od
}

active proctype Poll() {
  bool has_listed_files;
end:
  do
  :: d_step { has_entry && is_listed -> was_granted = is_granted };
    d_step { has_listed_files = has_files || !is_listed }; /* The reply, or none. */
    d_step {
#ifdef OMIT_FILE_LIST
      has_entry = was_granted;
#else
      has_entry = has_listed_files || was_granted;
#endif
      has_listed_files = false
    }
  od
}
