#pragma once

#include_next <dirent.h>

__BEGIN_DECLS
__ssize_t getdents64(int directory, void* buffer, size_t capacity) __THROW;
__END_DECLS
