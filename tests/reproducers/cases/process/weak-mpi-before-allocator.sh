# NO DRAIN: a library with a weak reference to MPI starts before an allocator that has a constructor. LAZY=1 leaves out the trigger.
# Rule: the tool runs, as under mpirun.
cc -shared -fPIC -o libasks.so -xc - <<<'int MPI_Initialized(int*) __attribute__((weak));
  int has_mpi; __attribute__((constructor)) static void ask(void) { has_mpi = MPI_Initialized != 0; }'
cc() { if [[ $2 == tool ]]; then command cc "$@" "$PWD/libasks.so"; else command cc "$@"; fi; } # The last one starts first.
. "$CASES/allocator-with-constructor.sh"
