// A coroutine that carries out a collective, or a part of one. It starts when it is awaited. Its
// first parameter supplies its memory, so that the program's heap does not depend on any timing.
#pragma once

#include <coroutine>
#include <cstddef>
#include <exception>
#include <memory_resource>
#include <utility>

namespace ferry::rank::collectives {

class [[nodiscard]] Task {
 public:
  // NOLINTBEGIN(readability-identifier-naming, readability-convert-member-functions-to-static): C++
  // sets these
  struct promise_type {
    struct alignas(std::max_align_t) Prefix {
      std::pmr::memory_resource* memory;
    };
    struct ReturnToCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> ended) noexcept {
        return ended.promise().caller;
      }
    };

    // NOLINTNEXTLINE(misc-new-delete-overloads): a coroutine is freed by the sized operator
    [[gnu::always_inline]] static void* operator new(std::size_t bytes, auto& owner,
                                                     const auto&... /*others*/) {
      std::pmr::memory_resource& memory = owner.memory();
      return new (memory.allocate(sizeof(Prefix) + bytes)) Prefix{&memory} + 1;
    }
    static void operator delete(void* frame, std::size_t bytes) {
      Prefix* const prefix = static_cast<Prefix*>(frame) - 1;
      prefix->memory->deallocate(prefix, sizeof(Prefix) + bytes);
    }

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    ReturnToCaller final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> caller = std::noop_coroutine();
  };

  bool await_ready() { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().caller = caller;
    return handle_;
  }
  void await_resume() {}
  // NOLINTEND(readability-identifier-naming, readability-convert-member-functions-to-static)

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  ~Task() {
    if (handle_) handle_.destroy();
  }

  void start() { handle_.resume(); }
  bool has_ended() const { return handle_.done(); }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}
  Handle handle_;
};

}  // namespace ferry::rank::collectives
