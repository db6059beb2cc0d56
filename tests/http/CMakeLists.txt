foreach(name IN ITEMS openapi_test bulk_reply_test metrics_format_test peak_memory_test roles_test
                      blocking_client_test)
  neroli_add_python_test(${name} ${name}.py)
  set_tests_properties(
    ${name} PROPERTIES RESOURCE_LOCK loopback_ports
    ENVIRONMENT_MODIFICATION PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tests/cli)
endforeach()
neroli_add_python_test(request_isolation_test request_isolation_test.py)
set_tests_properties(
  request_isolation_test PROPERTIES RESOURCE_LOCK loopback_ports
  ENVIRONMENT_MODIFICATION PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tests/cli)
