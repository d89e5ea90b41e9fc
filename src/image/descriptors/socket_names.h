// The names of a rank's Unix sockets outside its scratch directory.
#pragma once

#include <string>
#include <vector>

#include "base/fd.h"
#include "base/time.h"

namespace ferry::image {

// Empty unless the path lies in the process's temporary directory, or below a directory that
// mkdtemp could have made since the rank's start. Returns the former, or the directory above the
// latter.
std::string temporary_directory_above(int pid, const std::string& path, Duration rank_started);

// Gives the socket the address `name`, and leaves the file of that name alone. Returns the path of
// the socket's own file, which is new in `directory`. All are as that process sees them.
Result<std::string> bind_aside(int socket, int pid, const std::string& name,
                               const std::string& directory);

// A destination that shares the source's disk leaves each name to the source's socket until the
// commit is granted, since the move may abort. It makes nothing in the rank's private directory
// either: if it died, the rank could not remove that.
class SocketNames {
 public:
  Result<> add(int pid, const std::string& path, const std::string& aside);
  std::string present_path_of(const std::string& path) const;  // before publish()

  Result<> publish();
  void keep() const;
  void discard() const;

 private:
  struct Name {
    std::string path;
    std::string aside;
    Fd directory;  // of `aside`; the names below are relative to it
    std::string own;
    std::string new_socket;
    std::string old_socket;  // exists from publish() on
  };

  std::vector<Name> shared_;
};

}  // namespace ferry::image
