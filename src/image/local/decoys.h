// The canary shows only a cleaner that goes by age. For one that goes by size or name, a store has
// a decoy of its largest file with each ending: a hole of that size, with a like name and the same
// times. No rank sees a decoy, so if it is gone with its file, the group has not removed that file.
#pragma once

#include "image/local/events.h"
#include "image/local/record.h"

namespace ferry::image::local {

constexpr std::size_t decoys_max = 16;

// For the files that a pass has brought.
Result<> add_decoys(const StoredRoot& root, const std::vector<StateChange>& arrived);

// Gives each decoy its file's size and times. It gives one up if only one of the two is gone.
Result<> renew_decoys(const StoredRoot& root);

// The name of a decoy that is gone with its file.
std::optional<std::string> find_taken_decoy(const StoredRoot& root);

// A cleaner lists the store's directory before it takes anything there, and no rank lists that. So
// a decoy that has outlived its file when a listing begins proves nothing, and is given up.
// inotify tells the order of the three events. Only one thread may use this.
class DecoyWatch {
 public:
  DecoyWatch(const StoredRoot& root, int events);

  void look();  // before the waiting events are read
  void note(const Event& event);
  void update();  // after they are

 private:
  struct Watched {
    int watch = -1;
    bool was_missing = false;  // at the last look
    bool is_gone = false;      // by the events so far
  };

  const StoredRoot& root_;
  int events_;
  int store_watch_ = -1;
  std::map<std::string, Watched> files_;  // whose decoys are still there
  std::vector<StateChange> given_up_;
};

}  // namespace ferry::image::local
