neroli_add_python_test(page page_test.py)
set_tests_properties(
  page PROPERTIES PROCESSORS 2 ENVIRONMENT_MODIFICATION
                  PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tests/cli)
set_tests_properties(page PROPERTIES RESOURCE_LOCK loopback_ports)
