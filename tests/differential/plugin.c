// What the programs load with dlopen: a library with data and thread-local data of its own.
static long total = 7;
static __thread long thread_total = 11;

__attribute__((visibility("default"))) long accumulate(long amount) {
  total += amount;
  thread_total += 3 * amount;
  return total * 1000003 + thread_total;
}
