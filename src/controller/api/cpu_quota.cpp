#include "controller/api/cpu_quota.hpp"

#include <utility>

namespace ras::api {
namespace {

thread_local CpuQuota* held_quota = nullptr;

}  // namespace

void CpuQuota::acquire_core() {
  while (sem_wait(&semaphore_) != 0) {
  }
  held_quota = this;
}

CpuQuota* CpuQuota::release_core() {
  if (held_quota != nullptr) {
    sem_post(&held_quota->semaphore_);
  }
  return std::exchange(held_quota, nullptr);
}

BlockingSection::~BlockingSection() {
  if (quota_ != nullptr) {
    quota_->acquire_core();
  }
}

}  // namespace ras::api
