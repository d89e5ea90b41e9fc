// Lets the arrivals on one host find an object that another has created for a name in a directory.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>

#include "image/files/file.h"

namespace ferry::image {

// Does not own the objects.
template <class T>
class SharedRegistry {
 public:
  using Key = std::pair<Inode, std::string>;  // the directory and the name

  std::shared_ptr<T> find(const Key& key) {
    const std::lock_guard lock(mutex_);
    const auto entry = entries_.find(key);
    return entry != entries_.end() ? entry->second.lock() : nullptr;
  }

  std::shared_ptr<T> find_or_add(const Key& key, const std::shared_ptr<T>& object) {
    const std::lock_guard lock(mutex_);
    if (entries_.size() >= prune_at_) {
      std::erase_if(entries_, [](const auto& entry) { return entry.second.expired(); });
      prune_at_ = 2 * entries_.size() + 1;
    }
    std::weak_ptr<T>& entry = entries_[key];
    if (std::shared_ptr<T> earlier = entry.lock()) return earlier;
    entry = object;
    return object;
  }

 private:
  std::mutex mutex_;
  std::map<Key, std::weak_ptr<T>> entries_;
  std::size_t prune_at_ = 0;
};

}  // namespace ferry::image
