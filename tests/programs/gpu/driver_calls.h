// Calls of CUDA's driver, real or stand-in, without its headers.
#pragma once

#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>

static inline void check_cuda(const char* name, int status) {
  if (status == 0) return;
  printf("%s has returned %d\n", name, status);
  exit(1);
}

#define CUDA(name, ...) \
  check_cuda(#name, ((int (*)())dlsym(dlopen("libcuda.so.1", RTLD_NOW), #name))(__VA_ARGS__))

static inline char* start_cuda_with(size_t bytes) {
  void* context = NULL;
  char* memory = NULL;
  CUDA(cuInit, 0);
  CUDA(cuDevicePrimaryCtxRetain, &context, 0);
  CUDA(cuCtxSetCurrent, context);
  CUDA(cuMemAlloc_v2, &memory, bytes);
  return memory;
}
