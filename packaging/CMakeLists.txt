# The build tree has the shape of an installation, and ferry finds its parts from its own path. So
# installing is copying, and the result can be moved. The directories' names are therefore fixed.
set(share ${CMAKE_BINARY_DIR}/share)

find_package(Python3 REQUIRED COMPONENTS Interpreter)
file(GLOB prose CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/docs/man/*.roff)
add_custom_command(OUTPUT ${share}/man/man1/ferry.1
  COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/make_manuals.py $<TARGET_FILE:ferry> ${share}
  DEPENDS ferry make_manuals.py completion.bash ${prose}
  COMMENT "Making the man pages and the bash completion")
add_custom_target(manuals ALL DEPENDS ${share}/man/man1/ferry.1)

configure_file(modulefile.tcl ${share}/modulefiles/ferry/${PROJECT_VERSION} @ONLY)
configure_file(modulefile-mpirun.tcl ${share}/modulefiles/ferry-mpirun/${PROJECT_VERSION} @ONLY)
configure_file(ferry-launcher ${FERRY_LIB_DIR}/launchers/ferry-launcher COPYONLY)
configure_file(srun ${FERRY_LIB_DIR}/launchers/srun COPYONLY)
file(CREATE_LINK srun ${FERRY_LIB_DIR}/launchers/sbcast SYMBOLIC)
foreach(name bash-env srun-prolog)
  configure_file(script/${name} ${FERRY_LIB_DIR}/script/${name} COPYONLY)
endforeach()
configure_file(gdb ${FERRY_LIB_DIR}/tools/gdb COPYONLY)
foreach(name ferry-health-disk ferry-health-reclaim)
  configure_file(health/${name} ${FERRY_LIB_DIR}/health/${name} COPYONLY)
endforeach()
foreach(name ferry-agent@.service ferry-keeper.apparmor ferry-dashboard.json ferry.conf)
  configure_file(site/${name} ${share}/ferry/${name} COPYONLY)
endforeach()
foreach(name mpirun mpiexec mpiexec.hydra)
  file(CREATE_LINK ferry-launcher ${FERRY_LIB_DIR}/launchers/${name} SYMBOLIC)
endforeach()

install(TARGETS ferry DESTINATION bin)
install(DIRECTORY ${FERRY_LIB_DIR} DESTINATION lib USE_SOURCE_PERMISSIONS)
install(DIRECTORY ${share} DESTINATION .)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ ${PROJECT_SOURCE_DIR}/examples/slurm/
  DESTINATION share/doc/ferry PATTERN man EXCLUDE)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The ferry developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "moves ranks of a running MPI job to other machines")
set(CPACK_PACKAGE_DESCRIPTION
  "ferry runs an unmodified MPI program and can empty any of its nodes while it runs.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS
  "curl, ibverbs-providers, libibverbs1, openssh-client, slurm-client, smartmontools")
if(FERRY_ARCHIVE_TOOLS)
  include(Archive.cmake)
endif()
include(CPack)
