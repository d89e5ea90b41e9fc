// Reading inotify's events.
#pragma once

#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <string>

#include "base/bytes.h"

namespace ferry::image::local {

struct Event {
  int watch = 0;
  std::uint32_t mask = 0;
  std::string name;  // empty if it is about the watched file itself
};

// All that are waiting. The descriptor must not block.
void for_each_event(int descriptor, const auto& visit) {
  alignas(inotify_event) std::array<char, 16 * kibibyte> buffer{};
  for (ssize_t size = 0; (size = read(descriptor, buffer.data(), buffer.size())) > 0;) {
    for (ssize_t at = 0; at < size;) {
      const auto* const event = reinterpret_cast<const inotify_event*>(buffer.data() + at);
      at += static_cast<ssize_t>(sizeof *event + event->len);
      visit(Event{event->wd, event->mask, event->len > 0 ? &event->name[0] : ""});
    }
  }
}

}  // namespace ferry::image::local
