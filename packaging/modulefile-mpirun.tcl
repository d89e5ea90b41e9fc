#%Module1.0
# Load it after the MPI's own module. /etc/ferry/ferry.conf gives the options.
module-whatis "ferry @PROJECT_VERSION@: makes mpirun, mpiexec and srun start their jobs under ferry"
conflict ferry-mpirun

set prefix [file normalize [file dirname $ModulesCurrentModulefile]/../../..]
prepend-path PATH $prefix/bin
prepend-path PATH $prefix/lib/ferry/tools
prepend-path PATH $prefix/lib/ferry/launchers
