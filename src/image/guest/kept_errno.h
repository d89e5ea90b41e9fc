// Restores errno at the end of a scope.
#pragma once

#include <cerrno>

namespace ferry::image {

class KeptErrno {
 public:
  KeptErrno() = default;
  KeptErrno(const KeptErrno&) = delete;
  ~KeptErrno() { errno = number_; }

 private:
  int number_ = errno;
};

}  // namespace ferry::image
