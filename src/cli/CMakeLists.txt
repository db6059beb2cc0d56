neroli_add_module(cli DEPENDS neroli_client neroli_node neroli_puzzle neroli_reference
                  neroli_render CLI11::CLI11)
set_source_files_properties(cluster_attempts.cc commands/command_line.cc PROPERTIES COMPILE_DEFINITIONS
                                                       NEROLI_VERSION="${PROJECT_VERSION}")

add_executable(neroli commands/main.cc)
target_link_libraries(neroli PRIVATE neroli_cli)
target_compile_definitions(neroli PRIVATE $<$<CONFIG:Sanitize>:NEROLI_HAS_SANITIZER>)
