// An MPI that looks for no launcher, and so runs every process as a job of its own.
int MPI_Init(int* argc, char*** argv) {
  (void)argc;
  (void)argv;
  return 0;
}

int MPI_Finalize(void) {
  return 0;
}
