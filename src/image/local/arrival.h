// Builds a store from what a Departure sends. Calls block, and only one thread may make them at a
// time. Until commit(), destroying this removes all that it has made.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "base/stream.h"
#include "image/local/copied_file.h"
#include "image/local/store.h"

namespace ferry::image::local {

class Arrival {
 public:
  // `free_memory` limits the tables and the files on a tmpfs, if it is set. This asks no disk.
  explicit Arrival(Scope scope, std::function<std::uint64_t()> free_memory = {});
  ~Arrival();

  // Called before a store's directory is made, with the paths at which mounter() will show it.
  using OnNewStore = std::function<void(std::string directory, std::vector<std::string> paths)>;

  // One pass. It checks the room first. After an error at either end, cancel the stream.
  Result<> receive(Stream& stream, const OnNewStore& on_new_store = {});
  bool is_complete() const;  // the pass was the source's capture()

  // After commit(), for each later wave; it syncs itself. No file changes before all have come.
  Result<> receive_again(Stream& stream, std::uint64_t free_memory_bytes);

  // After the last pass, and before the host says that it is ready. Earlier passes sync themselves.
  Result<> sync();

  // After any pass. The function shows the copy at the old paths in the mount namespace of a
  // process. All ranks may call it at once, once each. Later passes change the copy in place.
  std::function<Result<>(int pid)> mounter() const;

  // These ask no disk.
  std::vector<std::string> roots() const;  // empty if the hosts share every disk
  std::uint64_t memory_bytes() const;      // what the copy takes on a tmpfs
  // Every name, with each directory's entries together and in the order of the source's listing.
  std::vector<CopiedFile> copied_files() const;
  const std::set<std::string>& warnings() const;

  // When the commit has been granted, and before the host accepts it: checks that the copy is
  // whole, and marks it on the disk as one that may be the only one. A failure can still abort.
  Result<> activate();

  // After activate(), once a rank may have run. Asks no disk. Null if nothing has travelled.
  std::shared_ptr<Store> commit();
  const std::optional<LeftHost>& left_host() const;  // likewise after activate()

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ferry::image::local
