#pragma once

#include_next <string.h>

__BEGIN_DECLS
const char* sigabbrev_np(int number) __THROW;
__END_DECLS
