#include "image/memory/workspace.h"

#include <list>
#include <mutex>

namespace ferry::image {
namespace {

struct Pool {
  std::list<std::unique_ptr<Workspace>> borrowed;
  std::list<std::unique_ptr<Workspace>> free;
};

std::mutex mutex;
std::weak_ptr<Pool> current;

}  // namespace

std::shared_ptr<Workspace> borrow_workspace() {
  std::unique_lock lock(mutex);
  std::shared_ptr<Pool> pool = current.lock();
  if (!pool) current = pool = std::make_shared<Pool>();
  if (pool->free.empty()) pool->free.push_front(std::make_unique_for_overwrite<Workspace>());
  const auto taken = pool->free.begin();
  pool->borrowed.splice(pool->borrowed.begin(), pool->free, taken);
  lock.unlock();
  return {taken->get(), [pool, taken](const Workspace*) {
            const std::scoped_lock returning(mutex);
            pool->free.splice(pool->free.begin(), pool->borrowed, taken);
          }};
}

}  // namespace ferry::image
