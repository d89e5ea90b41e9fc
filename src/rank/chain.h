// Intrusive queues: the links are part of the elements, so adding an element allocates nothing.
#pragma once

#include <bit>
#include <cstdint>
#include <memory_resource>
#include <vector>

namespace ferry::rank {

// A node of a circular list. The node without an owner is the head.
template <class T>
struct Chain {
  explicit Chain(T* element = nullptr) : owner(element) {}
  Chain(const Chain&) = delete;

  bool empty() const { return next == this; }
  T* front() const { return next->owner; }

  void push_back(Chain& place) {
    place.previous = previous;
    place.next = this;
    previous = previous->next = &place;
  }

  void unlink() {
    previous->next = next;
    next->previous = previous;
    previous = next = this;
  }

  template <class Predicate>
  T* find(Predicate is_wanted) const {
    const Chain* place = next;
    while (place != this && !is_wanted(*place->owner)) place = place->next;
    return place->owner;
  }

  template <class Visit>
  void for_each(Visit visit) const {
    for (const Chain* place = next; place != this; place = place->next) visit(*place->owner);
  }

  T* const owner;
  Chain* previous = this;
  Chain* next = this;
};

// A hash table in which elements with the same key keep the order in which they were added.
template <class T>
class KeyedQueues {
 public:
  struct Place : Chain<T> {
    using Chain<T>::Chain;
    std::uint64_t key = 0;
  };

  explicit KeyedQueues(std::pmr::memory_resource& memory) : buckets_(buckets_min, &memory) {}
  bool empty() const { return size_ == 0; }

  void add(Place& place, std::uint64_t key) {
    if (++size_ > buckets_.size()) rebuild(4 * buckets_.size());
    place.key = key;
    buckets_[bucket_of(key)].push_back(place);
  }

  void remove(Place& place) {
    place.unlink();
    if (--size_ == 0 && buckets_.size() > buckets_kept_max) rebuild(buckets_min);
  }

  // The predicate also sees elements of other keys.
  template <class Predicate>
  T* find(std::uint64_t key, Predicate is_wanted) const {
    return buckets_[bucket_of(key)].find(is_wanted);
  }

  template <class Visit>
  void for_each(Visit visit) const {
    for (const Chain<T>& bucket : buckets_) bucket.for_each(visit);
  }

 private:
  static constexpr std::size_t buckets_min = 16;
  static constexpr std::size_t buckets_kept_max = 1024;

  static int shift_for(std::size_t buckets) { return 64 - std::countr_zero(buckets); }

  std::size_t bucket_of(std::uint64_t key) const {
    constexpr std::uint64_t golden_ratio = 0x9e37'79b9'7f4a'7c15;
    return ((key ^ key >> 29) * golden_ratio) >> shift_;
  }

  void rebuild(std::size_t count) {
    std::pmr::vector<Chain<T>> old(count, buckets_.get_allocator());
    old.swap(buckets_);
    shift_ = shift_for(count);
    for (Chain<T>& bucket : old) {
      while (!bucket.empty()) {
        auto& place = static_cast<Place&>(*bucket.next);
        place.unlink();
        buckets_[bucket_of(place.key)].push_back(place);
      }
    }
  }

  std::pmr::vector<Chain<T>> buckets_;
  int shift_ = shift_for(buckets_min);
  std::size_t size_ = 0;
};

}  // namespace ferry::rank
