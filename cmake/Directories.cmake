# Parses once what nearly every source of the target includes, and any further headers given.
function(ferry_precompile target)
  target_precompile_headers(${target} PRIVATE <algorithm> <array> <atomic> <chrono> <deque>
    <filesystem> <functional> <map> <memory> <mutex> <optional> <ranges> <set> <span> <string>
    <thread> <variant> <vector> <fmt/format.h> <tl/expected.hpp> ${ARGN})
endfunction()

# Compiles the target's sources in batches, since most of a source's time goes into what its neighbours
# include too. A batch has the sources of one directory, or those of the target's small directories.
# Their private names must therefore differ. Any further arguments are sources to compile alone: those
# with <linux/tcp.h>, which clashes with the C library's header. See journal/unity-builds.md.
function(ferry_compile_in_batches target)
  set_property(SOURCE ${ARGN} PROPERTY SKIP_UNITY_BUILD_INCLUSION ON)
  set(batch_size 20)
  set(own_batch_min 7)
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources INCLUDE REGEX "\\.cpp$")
  foreach(source ${sources})
    cmake_path(ABSOLUTE_PATH source)
    cmake_path(GET source PARENT_PATH directory)
    file(GLOB neighbours ${directory}/*.cpp)
    list(LENGTH neighbours count)
    cmake_path(RELATIVE_PATH directory)
    string(MAKE_C_IDENTIFIER "${directory}" group)
    if(count LESS own_batch_min)
      set(group small)
    endif()
    list(LENGTH seen_${group} earlier)
    list(APPEND seen_${group} ${source})
    math(EXPR batch "${earlier} / ${batch_size}")
    set_property(SOURCE ${source} PROPERTY UNITY_GROUP ${group}${batch})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
endfunction()

# A directory is a library: ferry_library(NAME [USES targets...] [EXCEPT regex] [PRECOMPILE headers...])
# builds every .cpp at or below the current directory into ferry_NAME. Name those of its headers to be
# precompiled that most of its batches include.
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
  ferry_precompile(ferry_${name} ${ARG_PRECOMPILE})
endfunction()
