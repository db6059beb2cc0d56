foreach(topic access action board drawing host_name job options phone reuse selection storage table
              text tls)
  neroli_add_python_test(page_${topic} ${topic}_test.py)
  set_tests_properties(
    page_${topic} PROPERTIES PROCESSORS 2 RESOURCE_LOCK loopback_ports
    ENVIRONMENT_MODIFICATION PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tests/cli)
endforeach()
