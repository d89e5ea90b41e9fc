# What `make dist` adds to an installation. cmake/Archive.cmake is its toolchain.

# Debian has no static Zydis, and its static xxHash lacks the code for AVX. Both need only glibc 2.14.
foreach(name libZydis.so.4.0 libxxhash.so.0)
  file(REAL_PATH /usr/lib/x86_64-linux-gnu/${name} library)
  file(COPY_FILE ${library} ${FERRY_LIB_DIR}/${name} ONLY_IF_DIFFERENT)
endforeach()
set_target_properties(libferry-cpuid PROPERTIES BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH $ORIGIN)
set_target_properties(ferry PROPERTIES BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH $ORIGIN/../lib/ferry)
# A run path of the old kind comes before LD_LIBRARY_PATH.
set_property(TARGET ferry libferry-cpuid APPEND PROPERTY LINK_OPTIONS LINKER:--disable-new-dtags)

# Saves about a third of these libraries' build. Off, since such an archive moves ranks slowly. `make archive` turns it on. What is
# loaded into a rank stays as it is, since its wrappers depend on the C library's inline functions. See journal/one-archive.md.
option(FERRY_ARCHIVE_UNOPTIMIZED "Build the program `ferry` without optimization" OFF)
if(FERRY_ARCHIVE_UNOPTIMIZED)
  foreach(library agent cli image protocol scheduler)
    target_compile_options(ferry_${library} PRIVATE -O0 -g0 -Wp,-U_FORTIFY_SOURCE)
  endforeach()
endif()

set(licences share/doc/ferry/licences)
install(FILES licences.md DESTINATION ${licences} RENAME README.md)
foreach(package libasio-dev libcli11-dev libexpected-dev libfabric-dev libfmt-dev libgcrypt20-dev
    libgpg-error-dev libibverbs-dev libopenmpi-dev libpmix-dev libseccomp-dev libspdlog-dev libssl-dev
    libstdc++-12-dev libxxhash-dev libzstd-dev libzydis-dev nlohmann-json3-dev)
  file(REAL_PATH /usr/share/doc/${package}/copyright copyright)
  install(FILES ${copyright} DESTINATION ${licences} RENAME ${package})
endforeach()
install(DIRECTORY /usr/share/common-licenses/ DESTINATION ${licences})

set(CPACK_GENERATOR TGZ)
set(CPACK_PACKAGE_FILE_NAME ferry-${PROJECT_VERSION}-linux-x86_64)
