cmake_minimum_required(VERSION 3.25)
project(ferry VERSION 0.5.0 LANGUAGES C CXX ASM)

option(FERRY_BUILD_EXAMPLES "Build the examples and the benchmarks" ON)
option(FERRY_BUILD_TESTS "Build the tests" ON)
# Finds memory errors and races; the slowdown was not measured. Off, since such a build is for tests
# and cannot be packaged. `make sanitize` turns it on. See journal/security.md.
set(FERRY_SANITIZE "" CACHE STRING "Sanitizers, as -fsanitize takes them")

include(cmake/Settings.cmake)
include(cmake/Directories.cmake)

add_subdirectory(src)
if(NOT FERRY_SANITIZE)
  add_subdirectory(packaging)
endif()
if(FERRY_BUILD_EXAMPLES AND NOT FERRY_SANITIZE)
  add_subdirectory(examples)
  add_subdirectory(bench)
endif()
if(FERRY_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
