// The program in C. main.f90 and main.py run the same steps, and add work of their own.
#include "load.h"

int main(int count, char** words) {
  for (int i = 1; i < count; i++) set_option(words[i]);
  begin_run();
  while (run_step()) continue;
  end_run();
}
