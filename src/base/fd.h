// An owner for file descriptors, and reads and writes that transfer all their bytes.
#pragma once

#include <string>
#include <utility>

#include "base/bytes.h"
#include "base/result.h"

namespace ferry {

class Fd {
 public:
  Fd() = default;
  explicit Fd(int number) : number_(number) {}
  Fd(Fd&& other) noexcept : number_(other.release()) {}
  Fd& operator=(Fd&& other) noexcept {
    reset(other.release());
    return *this;
  }
  ~Fd() { reset(); }

  int get() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }
  int release() { return std::exchange(number_, -1); }
  void reset(int number = -1);

 private:
  int number_ = -1;
};

// Every descriptor made here is closed on exec.
Result<Fd> open_file(const std::string& path, int flags, int mode = 0600);

struct Pipe {
  Fd read_end;
  Fd write_end;
};
Result<Pipe> make_pipe();
Result<std::pair<Fd, Fd>> make_socket_pair(int type);

void set_nonblocking(int fd);

// Lifts the soft limit on open descriptors to the hard one. Programs that this process starts
// should get the limit that it had at first, since select() fails on numbers above 1,023.
void raise_descriptor_limit();
std::uint64_t first_descriptor_limit();
void set_descriptor_limit(std::uint64_t limit);

// These wait as long as it takes, also on a non-blocking descriptor.
Result<> write_all(int fd, ByteView bytes);
Result<> read_exactly(int fd, MutableByteView bytes);
Result<std::string> read_to_end(int fd, std::size_t enough = SIZE_MAX);  // or until it has more

Result<std::string> read_file(const std::string& path);

}  // namespace ferry
