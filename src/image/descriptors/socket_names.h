// The names of a rank's Unix sockets outside its scratch directory.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/fd.h"
#include "base/time.h"

namespace ferry::image {

// Whether the path lies in a directory that mkdtemp could have made since the rank's start. No
// process outside the job is expected to connect there.
bool is_in_own_temporary_directory(int pid, const std::string& path, Duration rank_started);

// A destination that shares the source's disk must leave each name to the source's socket until the
// commit is granted, since the move may abort.
class SocketNames {
 public:
  // Frees the name as the process sees it, and has `bind` give it to the new socket.
  Result<> bind(int pid, const std::string& path, const std::function<Result<>()>& bind);

  Result<> publish();
  void keep() const;
  void discard();

 private:
  struct Name {
    Fd directory;
    std::string name;
    std::string aside;  // the name of the socket that does not have the true one
    bool leads_to_new = true;

    Result<> exchange();
  };

  std::vector<Name> shared_;
};

}  // namespace ferry::image
