// The definition of a C library function that the program would get without ferry.
#pragma once

#include <dlfcn.h>

#include <atomic>

// Looked up at first use, for other libraries call these before this one has started.
#define FERRY_NEXT(name)                                     \
  ([] {                                                      \
    static std::atomic<void*> next = nullptr;                \
    if (next == nullptr) next = dlsym(RTLD_NEXT, #name);     \
    return reinterpret_cast<decltype(&(name))>(next.load()); \
  }())
