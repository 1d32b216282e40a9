package dev.ridethrough.cli.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of the optimizing compiler's threads on Linux. On saturated cores, they would
 * otherwise take twice the CPU of a cold worker's event loop. See {@code journal/new-job.md}.
 */
final class CompilerPriority {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompilerPriority.class);
  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");
  private static final int PRIO_PROCESS = 0;
  private static final int SCHED_IDLE = 5;
  private static final int MAX_NICE = 19;

  /** Each step of the nice value divides a thread's weight by this. */
  private static final double NICE_STEP_WEIGHT = 1.25;

  /** The size of {@code cpu_set_t}. */
  private static final int CORE_SET_BYTES = 128;

  private static final int CORES_PER_COMPILER_CORE = 6;

  private CompilerPriority() {}

  /**
   * Gives the existing threads together the weight of one with {@code niceValue}, unless that is 0.
   */
  static void lowerPriority(int niceValue) {
    if (niceValue == 0 || !Files.isDirectory(THREAD_DIRECTORY)) {
      return;
    }
    try {
      List<Integer> threadIds = listCompilerThreadIds();
      int threadNice =
          niceValue + (int) (Math.log(Math.max(1, threadIds.size())) / Math.log(NICE_STEP_WEIGHT));
      MethodHandle setPriority = linkFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
      MethodHandle setScheduler = linkFunction("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);
      MemorySegment zeroPriority = Arena.ofAuto().allocate(JAVA_INT);
      // A call fails only if the thread has exited or already has a lower priority.
      for (int threadId : threadIds) {
        if (threadNice < MAX_NICE) {
          setPriority.invokeExact(PRIO_PROCESS, threadId, threadNice);
        } else {
          // Only under this policy does a waking event loop treat the thread's core as free.
          setScheduler.invokeExact(threadId, SCHED_IDLE, zeroPriority);
        }
      }

    } catch (Throwable e) {
      LOGGER.warn("Cannot set nice={} for the compiler threads: {}", niceValue, e.toString());
    }
  }

  /**
   * Confines the existing threads to the last sixth of this process's cores. All workers of a
   * machine choose the same ones, which limits their compilers together. A nice value does not,
   * because it has no effect between sessions or containers. See {@code
   * journal/small-worker-cpu.md}.
   */
  static void limitCores() {
    if (!Files.isDirectory(THREAD_DIRECTORY)) {
      return;
    }
    try {
      MemorySegment coreSet = Arena.ofAuto().allocate(CORE_SET_BYTES, Long.BYTES);
      // If this call fails, the set stays empty, and the later calls have no effect.
      linkFunction("sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS)
          .invokeExact(0, coreSet.byteSize(), coreSet);
      BitSet cores = selectCompilerCores(BitSet.valueOf(coreSet.toArray(JAVA_LONG)));
      coreSet.fill((byte) 0).copyFrom(MemorySegment.ofArray(cores.toLongArray()));
      MethodHandle setAffinity = linkFunction("sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
      for (int threadId : listCompilerThreadIds()) {
        setAffinity.invokeExact(threadId, coreSet.byteSize(), coreSet);
      }
    } catch (Throwable e) {
      LOGGER.warn("Cannot set the affinity of the compiler threads: {}", e.toString());
    }
  }

  static BitSet selectCompilerCores(BitSet allowedCores) {
    int coreCount = allowedCores.cardinality();
    BitSet cores = new BitSet();
    allowedCores.stream()
        .skip(Math.max(0, coreCount - Math.max(1, coreCount / CORES_PER_COMPILER_CORE)))
        .forEach(cores::set);
    return cores;
  }

  static List<Integer> listCompilerThreadIds() throws IOException {
    List<Integer> threadIds = new ArrayList<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREAD_DIRECTORY)) {
      for (Path thread : threads) {
        if (isCompilerThread(thread)) {
          threadIds.add(Integer.parseInt(THREAD_DIRECTORY.relativize(thread).toString()));
        }
      }
    }
    return threadIds;
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.ofVoid(parameters));
  }

  private static boolean isCompilerThread(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
    } catch (IOException _) {
      // The thread has exited.
      return false;
    }
  }
}
