find_file(CHART_JS chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED)
file(GLOB page_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*.*)
list(APPEND page_files ${CHART_JS})

set(embed_script ${PROJECT_SOURCE_DIR}/cmake/EmbedFiles.cmake)
set(embedded_files ${CMAKE_BINARY_DIR}/generated/web/embedded_files.inc)
add_custom_command(
  OUTPUT ${embedded_files}
  COMMAND ${CMAKE_COMMAND} -DOUTPUT_FILE=${embedded_files} "-DINPUT_FILES=${page_files}" -P
          ${embed_script}
  DEPENDS ${page_files} ${embed_script}
  VERBATIM)

neroli_add_module(web GENERATED_SOURCES ${embedded_files})
