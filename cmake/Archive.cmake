# The toolchain of `make dist`: conda-forge's GCC and old C library, in FERRY_ARCHIVE_TOOLS, with Debian's
# other libraries linked in. See journal/one-archive.md.
list(APPEND CMAKE_TRY_COMPILE_PLATFORM_VARIABLES FERRY_ARCHIVE_TOOLS FERRY_ARCHIVE_KERNEL)
set(CMAKE_C_COMPILER ${FERRY_ARCHIVE_TOOLS}/bin/x86_64-conda-linux-gnu-gcc)
set(CMAKE_CXX_COMPILER ${FERRY_ARCHIVE_TOOLS}/bin/x86_64-conda-linux-gnu-g++)
set(CMAKE_LIBRARY_ARCHITECTURE x86_64-linux-gnu)

# The compiler must not see the rest of /usr/include, which belongs to a newer C library.
set(headers ${FERRY_ARCHIVE_TOOLS}/debian-headers)
foreach(name asio asio.hpp CLI ev*.h event2 fmt gcrypt.h gpg-error.h hwloc.h hwloc infiniband nlohmann openssl rdma
    seccomp*.h spdlog tl xxh*.h Zycore Zydis zstd*.h)
  foreach(root /usr/include /usr/include/x86_64-linux-gnu)
    file(GLOB_RECURSE files RELATIVE ${root} ${root}/${name}/*)
    file(GLOB more LIST_DIRECTORIES false RELATIVE ${root} ${root}/${name})
    foreach(file ${files} ${more})
      cmake_path(GET file PARENT_PATH directory)
      if(NOT EXISTS ${headers}/${file})
        file(MAKE_DIRECTORY ${headers}/${directory})
        file(CREATE_LINK ${root}/${file} ${headers}/${file} SYMBOLIC)
      endif()
    endforeach()
  endforeach()
endforeach()
foreach(name asm asm-generic linux)
  file(CREATE_LINK ${FERRY_ARCHIVE_KERNEL}/x86_64-conda-linux-gnu/sysroot/usr/include/${name} ${headers}/${name} SYMBOLIC)
endforeach()
set(CMAKE_CXX_FLAGS_INIT "-isystem ${headers}")

# conda-forge's GCC would give each file its own directory as a run path. Its built-in rules do not.
execute_process(COMMAND ${CMAKE_CXX_COMPILER} -dumpspecs OUTPUT_FILE ${CMAKE_BINARY_DIR}/built-in.specs)
add_link_options(-specs=${CMAKE_BINARY_DIR}/built-in.specs)
set(CMAKE_SKIP_BUILD_RPATH ON)

set(OPENSSL_USE_STATIC_LIBS ON)
set(debian /usr/lib/x86_64-linux-gnu)
set(ZSTD ${debian}/libzstd.a)
set(SECCOMP ${debian}/libseccomp.a)
set(GCRYPT ${debian}/libgcrypt.a ${debian}/libgpg-error.a)
