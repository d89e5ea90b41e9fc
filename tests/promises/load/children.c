// Child processes.
#include "load.h"

static FILE* sink;
static int to_worker, from_worker;
static pid_t worker;
static u64* with_worker;

void start_children(void) {
  int down[2], up[2];
  SYS(pipe2(down, O_CLOEXEC)), SYS(pipe2(up, O_CLOEXEC));
  with_worker = mmap(NULL, 65536, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if ((worker = fork()) == 0) {
    close(down[1]);
    for (u64 word, sum = 0; read(down[0], &word, 8) == 8;) {
      with_worker[word % 8192] += sum = mix(sum, word);
      if (write(up[1], &sum, 8) != 8) break;
    }
    _exit(7);
  }
  note("C %d\n", worker);
  close(down[0]), close(up[1]);
  to_worker = down[1], from_worker = up[0];
  sink = popen(path("trap '' USR2; gzip -1 | gzip -d | cat > piped.%d", rank), "we");
}

void children(void) {
  u64 answer = 0;
  SYS(write(to_worker, &digest, 8));
  fprintf(sink, "%ld %" PRIx64 "\n", step, digest);
  if (step % 4 == 0) fflush(sink);
  if (dice(25, rank, 0) % 8 == 0)
    value("system", system(path("sleep 0.01; exit %d", (int)(digest % 100))));
  if (dice(26, rank, 0) % 8 == 0) {
    char text[128] = "";
    FILE* child = popen(path("seq %d | sort -r | cksum", (int)(digest % 5000)), "re");
    value("popen", child && fgets(text, sizeof text, child) ? hash(text, strlen(text)) : 0);
    if (child) value("pclose", pclose(child));
  }
  SYS(read(from_worker, &answer, 8));
  value("worker", mix(answer, hash(with_worker, 65536)));
}

// The rank is inside system() most of the time.
void run_shell(void) {
  int pid;
  value("system", system(path("sleep 0.03; echo $$ > child.%d; exit 7", rank)));
  FILE* file = fopen(path("child.%d", rank), "re");
  need(file && fscanf(file, "%d", &pid) == 1 && fclose(file) == 0, "reading the shell's pid");
  note("K %ld %d\n", step, pid);
}

void end_children(void) {
  int status = -1;
  value("sink-status", pclose(sink));
  value("sink", hash_of_file(path("piped.%d", rank)));
  close(to_worker);
  SYS(waitpid(worker, &status, 0));
  value("worker-status", status);
}
