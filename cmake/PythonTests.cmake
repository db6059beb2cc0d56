# A stopped node does not hold its ports, so a concurrent test could listen on them. Each test
# therefore gets its own network namespace, if the user may create one.
set(NEROLI_TEST_LAUNCHER unshare --net sh -c [[ip link set lo up && exec "$@"]] sh)
execute_process(COMMAND ${NEROLI_TEST_LAUNCHER} true RESULT_VARIABLE launcher_status ERROR_QUIET)
if(NOT launcher_status EQUAL 0)
  set(NEROLI_TEST_LAUNCHER)
endif()

# With this environment variable, CTest confines each test to the cores that it reserves for it.
# That is not the default, because `ctest` without --parallel reserves only one core.
set(NEROLI_PIN_TESTS OFF)
if(DEFINED ENV{NEROLI_PIN_TESTS})
  set(NEROLI_PIN_TESTS ON)
endif()

function(neroli_remove_port_lock name)
  get_property(locks TEST ${name} PROPERTY RESOURCE_LOCK)
  list(REMOVE_ITEM locks loopback_ports)
  set_property(TEST ${name} PROPERTY RESOURCE_LOCK ${locks})
endfunction()

# neroli_add_python_test(NAME SCRIPT [arguments...])
#
# Runs SCRIPT with Debian's interpreter, which sees the python3-* packages. The environment variable
# NEROLI_BINARY is the path of the program. Exit status 77 reports the test as skipped.
#
# The caller may override these properties:
#   PROCESSORS     The count of cores that CTest reserves for the test.
#   COST           Tests start in descending order of cost; the default precedes the GoogleTests.
#   RESOURCE_LOCK  `loopback_ports` applies only if the test has no network namespace of its own.
function(neroli_add_python_test name script)
  add_test(NAME ${name} COMMAND ${NEROLI_TEST_LAUNCHER} ${NEROLI_PYTHON} -B
                                ${CMAKE_CURRENT_SOURCE_DIR}/${script} ${ARGN})
  set_tests_properties(
    ${name} PROPERTIES LABELS python SKIP_RETURN_CODE 77 PROCESSORS 2 COST 30
                       PROCESSOR_AFFINITY ${NEROLI_PIN_TESTS}
                       ENVIRONMENT NEROLI_BINARY=${CMAKE_BINARY_DIR}/neroli)
  if(NEROLI_TEST_LAUNCHER)
    # EVAL expands `name` now, and DEFER runs the call after the caller has set the properties.
    cmake_language(EVAL CODE "cmake_language(DEFER CALL neroli_remove_port_lock ${name})")
  endif()
endfunction()
