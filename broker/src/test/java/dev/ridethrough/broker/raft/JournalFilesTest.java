package dev.ridethrough.broker.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.ridethrough.broker.disk.FileDisk;
import dev.ridethrough.core.node.Disk;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JournalFilesTest {
  /** The files whose content is only in the page cache. */
  private final Set<String> unwrittenFiles = new HashSet<>();

  /** As on Linux, only a file's first sync reports the failed writeback. */
  private Disk failWriteback(Disk disk) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (proxy, method, arguments) -> {
              if (method.isDefault()) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
              }
              if (method.getName().equals("syncFile")
                  && unwrittenFiles.add((String) arguments[0])) {
                throw new IOException("Input/output error");
              }
              return method.invoke(disk, arguments);
            });
  }

  private static void restartAndWriteTerm(Disk disk, int term) throws IOException {
    JournalFiles files = new JournalFiles(null);
    files.recoverState(disk);
    ClusterIdentity identity = ClusterIdentity.NONE;
    JournalFrame frame = JournalFrame.createWithoutLog(term, identity.members(), identity);
    files.writeFrame(disk, frame, true, true);
  }

  @Test
  void keepsTheDurableFileThroughRestartsWhileSyncsFail(@TempDir Path directory)
      throws IOException {
    Disk disk = new FileDisk(directory);
    restartAndWriteTerm(disk, 7);
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      assertThatIOException().isThrownBy(() -> restartAndWriteTerm(failWriteback(disk), 8));
    }
    unwrittenFiles.retainAll(disk.listFiles());
    for (String name : unwrittenFiles) {
      disk.writeBytes(name, 0, ByteBuffer.allocate((int) disk.getFileSize(name)));
    }

    JournalFiles.Recovery recovery = new JournalFiles(null).recoverState(disk);
    assertThat(recovery.diskState()).isNotEqualTo(PeerReport.DiskState.DAMAGED);
    assertThat(recovery.state()).extracting(JournalFrame::term).isEqualTo(7);
    restartAndWriteTerm(disk, 9);
    assertThat(disk.listFiles()).hasSize(1);
  }
}
