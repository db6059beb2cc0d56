neroli_add_python_test(cli_invalid_pack invalid_pack_test.py)
foreach(name IN ITEMS bench cluster credentials failover limits offline pack_design published render solution solve ssh upgrade worker)
  neroli_add_python_test(cli_${name} ${name}_test.py)
endforeach()
# A stopped node does not hold its ports, so another test's cluster could select them.
set_tests_properties(cli_bench cli_cluster cli_credentials cli_limits cli_solution cli_worker cli_ssh PROPERTIES RESOURCE_LOCK loopback_ports)
neroli_add_python_test(cli_backup backup_test.py)
set_tests_properties(cli_backup PROPERTIES RESOURCE_LOCK loopback_ports)
