// An MPI that looks for no launcher, and so runs every process as a job of its own.
int MPI_Init(int* argc, char*** argv) {
  (void)argc;
  (void)argv;
  return 0;
}

// Without this it would be a stub, which may run.
int PMPI_Init(int* argc, char*** argv) __attribute__((alias("MPI_Init")));

int MPI_Finalize(void) {
  return 0;
}
