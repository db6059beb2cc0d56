neroli_add_python_test(faults_checker checker_test.py)
neroli_add_python_test(faults_scenarios scenarios_test.py)
neroli_add_python_test(
  faults_random run_faults.py random --seed 1 --nodes 5 --workload sliding-slide-30m --medium 0
  --small 5 --rounds 1 --fault-seconds 3.5 --timeout 60)
set_tests_properties(faults_random PROPERTIES PROCESSORS 4)

function(add_fault_scenario scenario workload)
  set(name faults_${scenario}_${workload})
  if("auto" IN_LIST ARGN)
    string(APPEND name _auto)
  endif()
  neroli_add_python_test(
    ${name} run_faults.py ${scenario} --seed 1 --nodes 5 --workload ${workload} --small 2
    --timeout 120 ${ARGN})
  # Each node keeps a core busy.
  set_tests_properties(${name} PROPERTIES PROCESSORS 5)
endfunction()

add_fault_scenario(no-fault sliding-slide-30m)
add_fault_scenario(slow-worker parking-slide-70m --representation positions)
add_fault_scenario(slow-driver parking-slide-70m --representation positions)
add_fault_scenario(lose-minority parking-slide-2g --representation labels --memory 128)
add_fault_scenario(lose-minority sliding-step-100m --representation matrices --memory 256)
add_fault_scenario(lose-driver sliding-step-2g --memory 512)
add_fault_scenario(cut-briefly sliding-step-100m --representation positions)
add_fault_scenario(kill-lookahead sliding-step-100m --representation positions)
add_fault_scenario(kill-lookahead sliding-piece-150m)
add_fault_scenario(lose-minority sliding-gate-step)
add_fault_scenario(lose-minority untuned-sliding-12x9)
add_fault_scenario(kill-recovery sliding-step-100m --representation positions)
add_fault_scenario(lose-driver sliding-step-100m --representation positions)
add_fault_scenario(stop-minority sliding-step-100m --representation positions)
add_fault_scenario(lose-sole-member untuned-sliding-10x10 --memory 1024)
add_fault_scenario(convert-driver untuned-sliding-4x8 --memory 256)
add_fault_scenario(kill-second-search parking-slide-2g --hardest-start --memory 512)
foreach(scenario IN ITEMS slow-worker slow-driver)
  add_fault_scenario(${scenario} parking-slide-70m --representation auto)
endforeach()
foreach(scenario IN ITEMS cut-briefly kill-lookahead kill-recovery lose-driver stop-minority)
  add_fault_scenario(${scenario} sliding-step-100m --representation auto)
endforeach()
# Unequal nodes, with enough memory to convert to matrices.
foreach(scenario IN ITEMS lose-minority kill-recovery stop-minority)
  add_fault_scenario(${scenario} untuned-sliding-4x8 --memory 256 512 384)
endforeach()
foreach(fault IN ITEMS pause partition outgoing-cut incoming-cut link-cut failed-writes hang stall)
  add_fault_scenario(stop-during-${fault} sliding-step-100m)
endforeach()

add_library(blocking_disk MODULE blocking_disk.cc)

function(add_record_scenario scenario node_count)
  neroli_add_python_test(faults_${scenario} run_faults.py ${scenario} --seed 1 --nodes
                         ${node_count} --memory 256 --small 0 --timeout 60)
  set_tests_properties(faults_${scenario} PROPERTIES PROCESSORS 3)
endfunction()

add_record_scenario(late-holder 3)
add_record_scenario(isolated-holder 9)
add_record_scenario(rolled-back-stores 3)
add_record_scenario(zeroed-stores 3)
add_record_scenario(hung-batch-driver 5)
add_record_scenario(hung-driver 5)
add_record_scenario(hung-coordinator 5)
add_record_scenario(two-processes 3)
add_record_scenario(restore-backup 5)
add_record_scenario(refused-requests 3)

# The tests with the label ci_faults: 9 nodes, a large job and up to 4 GB of disk each.
function(add_large_scenario scenario workload representation)
  set(name faults_large_${scenario}_${representation})
  neroli_add_python_test(${name} run_faults.py ${scenario} --seed 1 --workload ${workload}
                         --representation ${representation} --timeout 600 ${ARGN})
  set_tests_properties(${name} PROPERTIES LABELS ci_faults PROCESSORS 4 COST 100)
endfunction()

foreach(scenario IN ITEMS
        no-fault lose-worker lose-driver wipe-minorities kill-periodically
        coordinator-during-commit driver-during-commit minority-after-commit kill-all
        kill-all-damaged stall-worker stall-driver slow-worker-link slow-driver-link damage-logs
        layout-change rolling-restart)
  add_large_scenario(${scenario} sliding-step-2g positions)
endforeach()
# One or two of the 9 nodes are faulty, and their shares of the work can be above average.
foreach(scenario IN ITEMS coordinator-before-commit driver-before-commit cut-link cut-one-way
                          pause-coordinator pause-driver)
  add_large_scenario(${scenario} sliding-step-2g positions --max-repeated-share 0.35)
endforeach()
# Four nodes are faulty, by the middle of the search.
foreach(scenario IN ITEMS lose-minority partition cut-many-links kill-recovery)
  add_large_scenario(${scenario} sliding-step-2g positions --max-repeated-share 0.6)
endforeach()
foreach(scenario IN ITEMS lose-minority kill-recovery pause-driver)
  add_large_scenario(${scenario} sliding-step-2g auto --memory 512 1024 768
                     --max-repeated-share 0.6)
endforeach()
foreach(scenario IN ITEMS damage-spill fail-writes)
  add_large_scenario(${scenario} sliding-step-2g positions --memory 128)
endforeach()
foreach(scenario IN ITEMS damage-trace kill-trace hung-worker-disk hung-driver-disk)
  add_large_scenario(${scenario} parking-slide-2g positions --memory 256)
endforeach()
foreach(scenario IN ITEMS kill-all reboot-all rolling-restart)
  add_large_scenario(${scenario} sliding-step-2g auto --memory 512 1024 768)
endforeach()
add_large_scenario(convert-worker sliding-step-2g auto --memory 512)
neroli_add_python_test(faults_large_convert-worker_256_mib run_faults.py convert-worker --seed 1
                       --workload sliding-step-2g --timeout 600 --memory 256 --runs 1)
set_tests_properties(faults_large_convert-worker_256_mib PROPERTIES LABELS ci_faults PROCESSORS 4
                                                                    COST 100)
add_large_scenario(kill-second-search sliding-step-100m matrices --hardest-start --memory 256)
add_large_scenario(lose-all-workers sliding-step-2g auto --nodes 3 --workers 6 --memory 256)
add_large_scenario(random sliding-step-100m auto --workers 3 --large-jobs 3 --large
                   sliding-gate-step untuned-parking-8x10)

# The puzzles are those of `rule_puzzles.py --seed 31 --reference` with 2 to 8 million positions.
file(GLOB combined_puzzles combined_puzzles/*.toml)
neroli_add_python_test(
  faults_combined run_combined.py ${combined_puzzles} --seed 1 --duration 120 --fault-seconds 2
  --disk 512 1024 --require analyze bounded hardest_start matrices recovered)
set_tests_properties(faults_combined PROPERTIES LABELS ci_faults PROCESSORS 5 COST 300)
neroli_add_python_test(
  faults_resize_scale ../cli/resize_scale.py --faults --large-job
  ${PROJECT_SOURCE_DIR}/workloads/sliding-step-100m.toml 3 40 9 3)
set_tests_properties(faults_resize_scale PROPERTIES LABELS ci_faults PROCESSORS 4 COST 100
                                                    RESOURCE_LOCK loopback_ports)

# The longest scenarios start first.
set_tests_properties(faults_large_random_auto PROPERTIES COST 300)
foreach(scenario IN ITEMS slow-worker-link slow-driver-link wipe-minorities)
  set_tests_properties(faults_large_${scenario}_positions PROPERTIES COST 300)
endforeach()
# Its faults have a fixed interval, so the work between two of them depends on the idle cores.
# Expected failure on slow cores: a recovery takes as long as the interval.
add_large_scenario(wipe-periodically sliding-step-2g positions --known-violation
                   "were expanded again|starting at depth 0|did not end in time")
# The job has 600 s during the wipes, and another 600 s after them.
set_tests_properties(faults_large_wipe-periodically_positions
                     PROPERTIES LABELS ci_wipes TIMEOUT 1800 PROCESSORS 10 COST 2000)
add_large_scenario(kill-in-turn sliding-step-2g auto --nodes 3 --memory 1024 --small 0)
# Expected failure on slow cores: a wipe comes before the copies of the last one are replaced.
add_large_scenario(wipe-in-turn sliding-step-2g auto --nodes 3 --memory 1024 --small 0
                   --known-violation "(^| )1[0-9][0-9][.][0-9]% of the positions|starting at depth 0")
set_tests_properties(faults_large_kill-in-turn_auto faults_large_wipe-in-turn_auto
                     PROPERTIES LABELS ci_wipes COST 300)
