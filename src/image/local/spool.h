// A file without a name that holds what arrives for files which are in use, until all of it is
// there. So a stream that breaks leaves those files as they were.
#pragma once

#include "base/fd.h"
#include "base/stream.h"

namespace ferry::image::local {

// It is read from its start, in the order in which it was written.
class Spool final : public Stream {
 public:
  // `growth_bytes` is the room that the files will take in addition. Together the two leave a
  // quarter of the disk's free room to the ranks that run. On a tmpfs that also
  // holds for the node's free memory. An error calls the place `name`.
  static Result<Spool> create(int directory, std::uint64_t growth_bytes,
                              std::uint64_t free_memory_bytes, std::string name);

  Result<> write(ByteView bytes) override;
  Result<> read(MutableByteView bytes) override;
  void cancel() override {}

  Result<> fill_from(Stream& stream);  // with all that a SpoolFeed sends

  std::uint64_t memory_bytes() const { return is_in_memory_ ? needed_bytes_ : 0; }

 private:
  Result<> check_room(std::uint64_t bytes) const;

  Fd file_;
  std::string name_;
  bool is_in_memory_ = false;
  std::uint64_t room_bytes_ = 0;
  std::uint64_t needed_bytes_ = 0;
  off_t read_bytes_ = 0;
};

// Meets Spool::fill_from(). It cannot be read.
class SpoolFeed final : public Stream {
 public:
  explicit SpoolFeed(Stream& stream) : stream_(stream) {}

  Result<> write(ByteView bytes) override;
  Result<> read(MutableByteView) override { return fail("a spool does not answer"); }
  void cancel() override { stream_.cancel(); }
  Result<> end();

 private:
  Stream& stream_;
};

// A name for a short-lived file that no walk takes, and that the ranks' listings hide.
std::string make_hidden_name();

// What an ordinary user can still write on the disk of that file.
std::uint64_t free_bytes_at(int file);

}  // namespace ferry::image::local
