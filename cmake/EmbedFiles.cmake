# cmake -DOUTPUT_FILE=path -DINPUT_FILES=list -DURL_PATHS=list -P EmbedFiles.cmake
#
# Writes one EmbeddedFile initializer (src/web/assets.cc) per input file. URL_PATHS has the
# path of each file, without the leading slash.
set(content_type.css "text/css; charset=utf-8")
set(content_type.html "text/html; charset=utf-8")
set(content_type.js "text/javascript; charset=utf-8")
set(content_type.svg "image/svg+xml")

set(initializers "")
foreach(input_file url_path IN ZIP_LISTS INPUT_FILES URL_PATHS)
  cmake_path(GET input_file EXTENSION LAST_ONLY extension)
  if(NOT DEFINED content_type${extension})
    message(FATAL_ERROR "${input_file}: no content type is defined for '${extension}'")
  endif()
  file(READ ${input_file} hex HEX)
  string(REGEX REPLACE "(..)" "\\\\x\\1" literal "${hex}")
  string(APPEND initializers
         "EmbeddedFile{\"/${url_path}\", {\"${content_type${extension}}\", \"${literal}\"sv}},\n")
endforeach()
file(WRITE ${OUTPUT_FILE} "${initializers}")
