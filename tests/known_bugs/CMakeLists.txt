# add_known_bug(NAME deterministic|timing SYMPTOM SCRIPT [arguments...])
#
# Adds an expected failure for a row of docs/known-issues.md.
function(add_known_bug name kind symptom script)
  neroli_add_python_test(known_bug_${name} expect_failure.py ${kind} "${symptom}" ${script} ${ARGN})
  set_tests_properties(known_bug_${name} PROPERTIES LABELS ci_known_bugs)
endfunction()

# The longest tests start first.
add_known_bug(frequent_wipes timing "no new depth" repeated_failures.py)
add_known_bug(large_reply_memory deterministic "peak RSS" large_reply_memory.py)
add_known_bug(failed_allocation timing "bad_alloc" failed_allocation.py)
add_known_bug(label_spill_traffic deterministic "bytes_per_label" label_spill_traffic.py)
add_known_bug(representation_restart timing "starting again" representation_restart.py)

add_known_bug(early_restart timing "starting at depth 0" early_restart.py)
add_known_bug(reload_during_exec timing "exit_status=-1" reload_during_exec.py)
add_known_bug(mistyped_row_with_comment deterministic "exit_status=0" mistyped_row_with_comment.py)
add_known_bug(title_continues_pieces deterministic "has_title_row=True" title_continues_pieces.py)
