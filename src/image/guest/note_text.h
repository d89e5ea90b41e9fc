// The names and targets of notes. Only short ones are on the stack.
#pragma once

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <string_view>
#include <type_traits>

#include "image/files/notes.h"
#include "image/guest/path_buffer.h"

namespace ferry::image {

template <std::size_t capacity>
class Text {
 public:
  template <class... Arguments>
  Text& append(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    const std::size_t room = capacity - size_;
    size_ += std::min(
        room,
        fmt::format_to_n(&text_[size_], room, format, std::forward<Arguments>(arguments)...).size);
    text_[size_] = '\0';
    return *this;
  }

  bool read_link(const char* link) {
    size_ = std::max<ssize_t>(0, syscall(SYS_readlink, link, text_.data(), capacity));
    text_[size_] = '\0';
    return size_ > 0;
  }

  const char* c_str() const { return text_.data(); }
  std::string_view view() const { return {text_.data(), size_}; }

 private:
  static_assert(capacity < PathBuffer::bytes);
  std::conditional_t<(capacity > 256), PathBuffer, std::array<char, capacity + 1>> text_{};
  std::size_t size_ = 0;
};
using Path = Text<PATH_MAX>;
using ShortPath = Text<64>;

inline void write_note(const ShortPath& note, const Path& path) {
  if (syscall(SYS_symlink, path.c_str(), note.c_str()) != 0 && errno != EEXIST)
    syscall(SYS_chmod, notes_directory, S_IRWXU | notes_lost_mode);
}

}  // namespace ferry::image
