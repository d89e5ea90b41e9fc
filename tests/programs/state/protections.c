// Pages keep their protection, and their contents even where the program may not read them.
#include "state.h"

static const int protections[] = {PROT_NONE, PROT_READ, PROT_READ | PROT_WRITE, PROT_NONE};

// A system call on a bad address fails where a load or a store would raise a signal.
static int protection_of(char* address) {
  int ends[2];
  CHECK(pipe2(ends, O_NONBLOCK) == 0);
  const int readable = write(ends[1], address, 1) == 1 ? PROT_READ : 0;
  const int writable = read(ends[0], address, 1) == 1 ? PROT_WRITE : 0;
  close(ends[0]);
  close(ends[1]);
  return readable | writable;
}

static char* compile_answer(void) {
  static const unsigned char return_42[] = {0xb8, 42, 0, 0, 0, 0xc3};
  char* code = map(page, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  memcpy(code, return_42, sizeof return_42);
  CHECK(mprotect(code, page, PROT_READ | PROT_EXEC) == 0);
  return code;
}

int main(void) {
  begin();
  const size_t bytes = COUNT(protections) * page;
  char* memory = map(bytes, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  char* code = compile_answer();
  fill(memory, bytes, 1);
  for (int i = 0; i < COUNT(protections); i++) mprotect(memory + i * page, page, protections[i]);
  be_moved();

  for (int i = 0; i < COUNT(protections); i++) {
    CHECK(protection_of(memory + i * page) == protections[i]);
  }
  CHECK(mprotect(memory, bytes, PROT_READ) == 0 && is_filled(memory, bytes, 1));
  CHECK(((int (*)(void))code)() == 42 && protection_of(code) == PROT_READ);
  return pass();
}
