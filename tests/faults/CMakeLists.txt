neroli_add_python_test(faults_checker checker_test.py)
neroli_add_python_test(
  faults_random run_faults.py random --seed 1 --nodes 5 --workload sliding-slide-30m --medium 0
  --small 5 --rounds 1 --fault-seconds 3.5 --timeout 60)
set_tests_properties(faults_random PROPERTIES PROCESSORS 2)

function(add_fault_scenario scenario workload)
  set(name faults_${scenario}_${workload})
  neroli_add_python_test(
    ${name} run_faults.py ${scenario} --seed 1 --nodes 5 --workload ${workload} --small 2
    --timeout 120)
  set_tests_properties(${name} PROPERTIES PROCESSORS 2)
endfunction()

add_fault_scenario(no-fault sliding-slide-30m)
add_fault_scenario(slow-worker parking-slide-70m)
add_fault_scenario(slow-driver parking-slide-70m)
add_fault_scenario(cut-briefly sliding-step-100m)
add_fault_scenario(kill-lookahead sliding-step-100m)
add_fault_scenario(kill-lookahead sliding-piece-150m)
add_fault_scenario(kill-recovery sliding-step-100m)
