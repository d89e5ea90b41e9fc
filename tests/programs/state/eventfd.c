// Event counters keep their 64 bits, and a semaphore stays a semaphore.
#include <sys/eventfd.h>

#include "state.h"

int main(void) {
  begin();
  const eventfd_t large = 0x123456789abc;
  const int counter = eventfd(0, EFD_NONBLOCK);
  const int duplicate = dup(counter);
  const int semaphore = eventfd(2, EFD_NONBLOCK | EFD_SEMAPHORE);
  const int low_semaphore = eventfd(1, EFD_NONBLOCK | EFD_SEMAPHORE);
  const int low_counter = eventfd(1, EFD_NONBLOCK);
  CHECK(eventfd_write(counter, large) == 0);
  be_moved();

  eventfd_t value;
  CHECK(eventfd_write(duplicate, 1) == 0);
  CHECK(eventfd_read(counter, &value) == 0 && value == large + 1);
  for (int i = 0; i < 2; i++) CHECK(eventfd_read(semaphore, &value) == 0 && value == 1);
  CHECK(eventfd_read(semaphore, &value) != 0 && errno == EAGAIN);
  CHECK(eventfd_write(low_counter, 1) == 0 && eventfd_read(low_counter, &value) == 0 && value == 2);
  CHECK(eventfd_write(low_semaphore, 1) == 0);
  for (int i = 0; i < 2; i++) CHECK(eventfd_read(low_semaphore, &value) == 0 && value == 1);
  CHECK(eventfd_read(low_semaphore, &value) != 0 && errno == EAGAIN);
  return pass();
}
