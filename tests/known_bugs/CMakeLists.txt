# add_known_bug(NAME deterministic|timing SYMPTOM SCRIPT [arguments...])
#
# Adds an expected failure for a row of "Known issues" in README.md.
function(add_known_bug name kind symptom script)
  neroli_add_python_test(known_bug_${name} expect_failure.py ${kind} "${symptom}" ${script} ${ARGN})
  set_tests_properties(known_bug_${name} PROPERTIES LABELS ci_known_bugs TIMEOUT 180)
endfunction()

# The longest tests start first.
add_known_bug(frequent_wipes timing "no new depth" repeated_failures.py)
add_known_bug(slow_download timing "partial message" slow_download.py)
add_known_bug(job_index_memory timing "peak RSS" job_index_memory.py)
add_known_bug(slow_conversion timing "auto_count=" slow_conversion.py)
add_known_bug(analysis_priority timing "analysis is queued" analysis_priority.py)
add_known_bug(very_slow_upload timing "cluster is unavailable" very_slow_upload.py)
add_known_bug(queue_memory timing "peak RSS" queue_memory.py)
add_known_bug(large_reply_memory timing "peak RSS" large_reply_memory.py)
add_known_bug(goal_placement_memory timing "peak RSS" goal_placement_memory.py)
add_known_bug(analysis_memory_margin timing "equal jobs" analysis_memory_margin.py)
add_known_bug(failed_allocation timing "bad_alloc" failed_allocation.py)
add_known_bug(rolled_back_volume timing "complete job gets .*404" rolled_back_volume.py)
add_known_bug(rolled_back_majority timing "complete job gets .*404" rolled_back_volume.py --case
              majority)
add_known_bug(copy_before_upgrade timing "complete job gets status=404" copy_before_upgrade.py)
add_known_bug(representation_restart timing "starting again" representation_restart.py)
add_known_bug(narrow_job_delay timing "small job is (queued|running)" narrow_job_delay.py)
add_known_bug(size_class_delay timing "small job is queued" size_class_delay.py)
add_known_bug(skipped_csv_rows deterministic "puzzle_counts=.1, 2" skipped_csv_rows.py)
add_known_bug(large_node_restart timing "recovery_count=" large_node_restart.py)
add_known_bug(unknown_node_capacity timing "waits for a larger node" unknown_node_capacity.py)
add_known_bug(small_first_driver timing "recovery_count=" small_first_driver.py)
add_known_bug(trace_restart timing "recoveries=[1-9]" trace_restart.py)
add_known_bug(uncounted_expansions timing "has_restarted=True" uncounted_expansions.py)

