neroli_add_python_test(install_prefix install_test.py InstallTest.test_cmake_install)
neroli_add_python_test(install_package install_test.py InstallTest.test_debian_package)
neroli_add_python_test(install_clone install_test.py InstallTest.test_git_clone)
# Both write the build directory's install manifest.
set_tests_properties(install_prefix install_package PROPERTIES RESOURCE_LOCK install_manifest)
set_tests_properties(install_clone PROPERTIES LABELS ci_clone TIMEOUT 2400 PROCESSORS 4 COST 300)
if(NOT EXISTS ${PROJECT_SOURCE_DIR}/.git)
  set_tests_properties(install_clone PROPERTIES DISABLED ON)
endif()

neroli_add_python_test(install_kubernetes kubernetes_test.py)
neroli_add_python_test(install_python_client python_client_test.py)
set_tests_properties(install_python_client PROPERTIES RESOURCE_LOCK loopback_ports)
neroli_add_python_test(install_client_faults client_faults_test.py)
set_tests_properties(install_client_faults install_kubernetes install_python_client PROPERTIES
                     ENVIRONMENT_MODIFICATION PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tests/cli)
