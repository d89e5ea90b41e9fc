# Parses once what nearly every source of the target includes, and any further headers given.
function(ferry_precompile target)
  target_precompile_headers(${target} PRIVATE <algorithm> <array> <atomic> <chrono> <deque>
    <filesystem> <functional> <map> <memory> <mutex> <optional> <ranges> <set> <span> <string>
    <thread> <variant> <vector> <fmt/format.h> <tl/expected.hpp> ${ARGN})
endfunction()

# A directory is a library: ferry_library(NAME [USES targets...] [EXCEPT regex] [PRECOMPILE headers...])
# builds every .cpp at or below the current directory into ferry_NAME. Only the sanitized builds
# precompile those headers: clang is slow at them, and elsewhere each edit would rebuild too much.
function(ferry_library name)
  cmake_parse_arguments(ARG "" "EXCEPT" "USES;PRECOMPILE" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp *.h)
  if(ARG_EXCEPT)
    list(FILTER sources EXCLUDE REGEX ${ARG_EXCEPT})
  endif()
  add_library(ferry_${name} STATIC ${sources})
  set_target_properties(ferry_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(ferry_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(ferry_${name} PUBLIC ${ARG_USES})
  target_compile_options(ferry_${name} PUBLIC ${FERRY_SANITIZE_FLAGS})
  target_link_options(ferry_${name} PUBLIC ${FERRY_SANITIZE_FLAGS})
  ferry_precompile(ferry_${name})
  if(FERRY_SANITIZE)
    target_precompile_headers(ferry_${name} PRIVATE ${ARG_PRECOMPILE})
  endif()
endfunction()
