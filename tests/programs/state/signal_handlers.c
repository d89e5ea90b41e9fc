// Handlers and ignored signals stay as they were, also through a move on the alternate stack.
#include "state.h"

static char alternate[256 * 1024];
static volatile sig_atomic_t handled;

static bool is_on_alternate_stack(void) {
  stack_t current;
  const uintptr_t offset = (uintptr_t)&current - (uintptr_t)alternate;
  CHECK(sigaltstack(NULL, &current) == 0 && current.ss_sp == alternate);
  return current.ss_flags == SS_ONSTACK && offset < sizeof alternate;
}

static void move_in_handler(int number, siginfo_t* info, void* context) {
  be_moved();
  CHECK(is_on_alternate_stack() && info->si_signo == number && context);
  handled++;
}

static void ask_actions(struct sigaction* actions) {
  for (int number = 1; number < NSIG; number++) sigaction(number, NULL, &actions[number]);
}

int main(void) {
  static struct sigaction before[NSIG], after[NSIG];
  begin();
  struct sigaction action = {.sa_sigaction = move_in_handler, .sa_flags = SA_SIGINFO | SA_ONSTACK};
  sigaddset(&action.sa_mask, SIGHUP);
  CHECK(sigaltstack(&(stack_t){.ss_sp = alternate, .ss_size = sizeof alternate}, NULL) == 0);
  CHECK(sigaction(SIGUSR1, &action, NULL) == 0 && signal(SIGUSR2, SIG_IGN) != SIG_ERR);
  ask_actions(before);
  be_moved();

  CHECK(raise(SIGUSR2) == 0 && raise(SIGUSR1) == 0 && raise(SIGUSR1) == 0);
  CHECK(handled == 2 && !is_on_alternate_stack());
  ask_actions(after);
  for (int number = 1; number < NSIG; number++) {
    CHECK(after[number].sa_handler == before[number].sa_handler);
    CHECK(after[number].sa_flags == before[number].sa_flags);
  }
  CHECK(sigismember(&after[SIGUSR1].sa_mask, SIGHUP));
  return pass();
}
