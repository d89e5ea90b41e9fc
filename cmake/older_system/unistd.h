#pragma once

#include_next <unistd.h>

__BEGIN_DECLS
__pid_t gettid(void) __THROW;
__pid_t _Fork(void) __THROW;
int close_range(unsigned first, unsigned last, int flags) __THROW;
void closefrom(int first) __THROW;
int execveat(int directory, const char* path, char* const words[], char* const environment[],
             int flags) __THROW;
__END_DECLS

#ifndef CLOSE_RANGE_CLOEXEC
#define CLOSE_RANGE_UNSHARE (1U << 1)
#define CLOSE_RANGE_CLOEXEC (1U << 2)
#endif
