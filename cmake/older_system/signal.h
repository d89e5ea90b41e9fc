#pragma once

#include_next <signal.h>

__BEGIN_DECLS
int tgkill(__pid_t process, __pid_t thread, int number);
__END_DECLS
