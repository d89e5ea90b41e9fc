# Before glibc 2.36, the headers in older_system add to the system's what the sources expect of them, and
# calls.cpp adds the functions. So the sources are written for one C library. See journal/one-archive.md.
include(CheckSymbolExists)
check_symbol_exists(mount_setattr sys/mount.h FERRY_HAS_NEWER_C_LIBRARY)
if(NOT FERRY_HAS_NEWER_C_LIBRARY)
  include_directories(BEFORE SYSTEM ${CMAKE_CURRENT_LIST_DIR}/older_system)
  add_library(ferry_older_system STATIC ${CMAKE_CURRENT_LIST_DIR}/older_system/calls.cpp)
  link_libraries(ferry_older_system Threads::Threads ${CMAKE_DL_LIBS} rt)
endif()
