#!/usr/bin/env python3
"""disk.py FOLDER: holders that share a disk each append 958 KB and sync it, from ordinary pages and from a huge one."""
import ctypes, mmap, os, random, sys, threading, time

SIZE, HUGE, PAGE, WRITES = 958464, 2 << 20, 4096, 400

def buffer(huge: bool) -> memoryview:
    memory = mmap.mmap(-1, 2 * HUGE, flags=mmap.MAP_PRIVATE)
    if huge:
        memory.madvise(mmap.MADV_HUGEPAGE)
    view = memoryview(memory)[-ctypes.addressof(ctypes.c_char.from_buffer(memory)) % HUGE:][:SIZE]
    for at in random.sample(range(0, SIZE, PAGE), SIZE // PAGE):  # scattered, as a heap's pages are
        view[at:at + PAGE] = os.urandom(PAGE)
    return view

def hold(path: str, data: memoryview, count: int) -> None:
    file = os.open(path, os.O_CREAT | os.O_RDWR | os.O_DIRECT)
    for n in range(count):
        os.pwrite(file, data, n * SIZE)
        os.fdatasync(file)
    os.close(file)

for holders in 1, 4, 16:
    for huge in (False, True) * 3:
        paths = ["%s/disk%d" % (sys.argv[1], n) for n in range(holders)]
        threads = [threading.Thread(target=hold, args=(path, buffer(huge), WRITES // holders)) for path in paths]
        began = time.monotonic()
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        print(holders, "huge" if huge else "plain", "%.0f MB/s" % (WRITES * SIZE / 1e6 / (time.monotonic() - began)))
        for path in paths:
            os.remove(path)
