// before_init STEP...: makes calls that are legal before MPI_Init, and then exchanges long messages
// until the file "stop" appears.
#include <unistd.h>

#include "../defects/defect.h"

static void open_tools(void) {
  int provided, variables;
  EXPECT(MPI_T_init_thread(MPI_THREAD_SINGLE, &provided) == MPI_SUCCESS);
  EXPECT(MPI_T_cvar_get_num(&variables) == MPI_SUCCESS && variables > 0);
}

static void ask_questions(void) {
  char text[MPI_MAX_LIBRARY_VERSION_STRING];
  int first, second;
  MPI_Get_version(&first, &second);
  MPI_Get_library_version(text, &first);
  MPI_Initialized(&first);
  MPI_Finalized(&second);
  EXPECT(!first && !second);
}

// Legal since MPI 4, which a library that has sessions follows in this.
static void make_objects(void) {
#ifdef MPI_SESSION_NULL
  char text[MPI_MAX_ERROR_STRING];
  int length;
  MPI_Info info;
  MPI_Info_create(&info);
  MPI_Info_set(info, "key", "value");
  MPI_Error_string(MPI_ERR_TAG, text, &length);
  MPI_Info_create_env(0, NULL, &info);
#endif
}

static void exchange(void) {
  enum { count = 200000 };
  int* const sent = own_values(count);
  int* const received = zeros(count);
  MPI_Sendrecv(sent, count, MPI_INT, right, 0, received, count, MPI_INT, left, 0, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
  EXPECT(holds(received, count, 1, left));
  free(sent);
  free(received);
}

int main(int argc, char** argv) {
  for (int index = 1; index < argc; ++index) {
    if (strcmp(argv[index], "tools") == 0) open_tools();
    if (strcmp(argv[index], "close-tools") == 0) MPI_T_finalize();
    if (strcmp(argv[index], "questions") == 0) ask_questions();
    if (strcmp(argv[index], "objects") == 0) make_objects();
    if (strcmp(argv[index], "exit") == 0) return 0;
  }
  begin();
  for (int stop = 0; !stop; usleep(10000)) {
    stop = access("stop", F_OK) == 0;
    exchange();
    MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  return end();
}
