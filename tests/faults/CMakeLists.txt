neroli_add_python_test(faults_checker checker_test.py)
neroli_add_python_test(
  faults_random run_faults.py random --seed 1 --nodes 5 --workload sliding-slide-30m --medium 0
  --small 5 --rounds 1 --fault-seconds 3.5 --timeout 60)
set_tests_properties(faults_random PROPERTIES PROCESSORS 2)
