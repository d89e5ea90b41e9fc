// Writes out the originals of the files that a pass has sent. After a loss of power, a file may
// have its size and times without its bytes. The return could not tell that from somebody's change.
#pragma once

#include <future>
#include <stop_token>
#include <string>
#include <vector>

namespace ferry::image::local {

// The disk may be why the node is drained. So a failure is only logged, and a sync that is slow
// goes on by itself.
class OriginalsSync {
 public:
  // `files` are below `top`, which the log calls `root`.
  void start(int top, const std::string& root, std::vector<std::string> files);
  void wait(const std::stop_token& cut);

 private:
  std::vector<std::future<void>> running_;
  bool has_waited_in_vain_ = false;
};

}  // namespace ferry::image::local
