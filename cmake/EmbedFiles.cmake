# cmake -DOUTPUT_FILE=path -DINPUT_FILES=list -P EmbedFiles.cmake
#
# Writes one EmbeddedFile initializer (src/web/assets.cc) per input file. The URL path of a file is
# its name, without its directory.
set(content_type.css "text/css; charset=utf-8")
set(content_type.html "text/html; charset=utf-8")
set(content_type.js "text/javascript; charset=utf-8")
set(content_type.svg "image/svg+xml")

set(initializers "")
foreach(input_file IN LISTS INPUT_FILES)
  cmake_path(GET input_file FILENAME name)
  cmake_path(GET input_file EXTENSION LAST_ONLY extension)
  if(NOT DEFINED content_type${extension})
    message(FATAL_ERROR "${input_file}: no content type is defined for '${extension}'")
  endif()
  file(READ ${input_file} hex HEX)
  string(REGEX REPLACE "(..)" "\\\\x\\1" literal "${hex}")
  string(APPEND initializers
         "EmbeddedFile{\"/${name}\", {\"${content_type${extension}}\", \"${literal}\"sv}},\n")
endforeach()
file(WRITE ${OUTPUT_FILE} "${initializers}")
