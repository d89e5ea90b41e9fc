// start_by CALL PROGRAM: starts the program by that call.
#include <fcntl.h>
#include <spawn.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char** words) {
  const char* const call = words[1];
  char** const command = words + 2;
  int status = 1;
  if (strcmp(call, "fexecve") == 0) fexecve(open(*command, O_RDONLY), command, environ);
  if (strcmp(call, "execveat") == 0) execveat(open(".", O_PATH), *command, command, environ, 0);
  if (strcmp(call, "syscall") == 0) syscall(SYS_execve, *command, command, environ);
  if (strcmp(call, "posix_spawn") == 0) posix_spawn(NULL, *command, NULL, NULL, command, environ);
  wait(&status);
  return status != 0;
}
