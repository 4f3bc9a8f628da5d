// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {SafeCall} from "@eth-optimism/contracts-bedrock/src/libraries/SafeCall.sol";
import {SecureMerkleTrie} from "@eth-optimism/contracts-bedrock/src/libraries/trie/SecureMerkleTrie.sol";
import {ArbiterGame} from "../src/ArbiterGame.sol";
import {ILockboxPortal} from "../src/CurrentOpStack.sol";
import {ExpiringPause} from "./ExpiringPause.sol";
import {GameRegistry} from "./GameRegistry.sol";
import {Lockbox} from "./Lockbox.sol";

interface IGameList {
    function gameAtIndex(uint256 index) external view returns (uint32, uint64, ArbiterGame);
}

/// @title A test double of OptimismPortal2 5.x, for the proxy of a portal 3.10.0.
/// @dev It has no deposits and no access control, and is its own SystemConfig and bridge hook. Without a lockbox, it
/// holds the ETH and is its own pause identifier. Its storage follows that of portal 3.10.0. It knows no super games.
contract LockboxPortal is ILockboxPortal layout at 1000 {
    struct Withdrawal {
        uint256 nonce;
        address sender;
        address target;
        uint256 value;
        uint256 gasLimit;
        bytes data;
    }

    struct OutputRootProof {
        bytes32 version;
        bytes32 stateRoot;
        bytes32 messagePasserStorageRoot;
        bytes32 latestBlockhash;
    }

    struct Proof {
        ArbiterGame game;
        uint64 timestamp;
    }

    ExpiringPause public immutable superchainConfig;
    uint256 public immutable proofMaturityDelaySeconds;
    GameRegistry public anchorStateRegistry;
    address public ethLockbox;
    bool public isCustomGasToken;
    /// @notice Holds every withdrawal unless it is zero.
    address public bridgeHook;
    bool private _isPaying;
    mapping(bytes32 hash => bool) public finalizedWithdrawals;
    mapping(bytes32 hash => mapping(address submitter => Proof)) public provenWithdrawals;
    mapping(bytes32 hash => address[]) public proofSubmitters;

    event WithdrawalFinalized(bytes32 indexed withdrawalHash, bool success);

    error OptimismPortal_MigratingToSameRegistry();

    modifier whenNotPaused() {
        require(!paused(), OptimismPortal_CallPaused());
        _;
    }

    modifier onlyValid(Withdrawal calldata withdrawal) {
        require(withdrawal.target != address(this), OptimismPortal_BadTarget());
        require(ethLockbox == address(0) || withdrawal.target != ethLockbox, OptimismPortal_BadTarget());
        require(!isCustomGasToken || withdrawal.value == 0, OptimismPortal_NotAllowedOnCGTMode());
        _;
    }

    constructor(ExpiringPause superchainConfig_, uint256 proofDelay) {
        superchainConfig = superchainConfig_;
        proofMaturityDelaySeconds = proofDelay;
    }

    // solhint-disable-next-line no-empty-blocks
    function donateETH() external payable {}

    /// @notice Stands for an upgrade, which a pause does not prevent.
    function initialize(address lockbox, GameRegistry registry) external {
        ethLockbox = lockbox;
        anchorStateRegistry = registry;
    }

    function migrateToSharedDisputeGame(address lockbox, GameRegistry registry) external whenNotPaused {
        require(address(registry) != address(anchorStateRegistry), OptimismPortal_MigratingToSameRegistry());
        ethLockbox = lockbox;
        anchorStateRegistry = registry;
    }

    function migrateLiquidity() external {
        Lockbox(ethLockbox).receiveLiquidity{value: address(this).balance}();
    }

    function setFeatures(bool isCustomGasToken_, bool holdsWithdrawals) external {
        isCustomGasToken = isCustomGasToken_;
        bridgeHook = holdsWithdrawals ? address(this) : address(0);
    }

    function proveWithdrawalTransaction(
        Withdrawal calldata withdrawal,
        uint256 gameIndex,
        OutputRootProof calldata output,
        bytes[] calldata nodes
    ) external whenNotPaused onlyValid(withdrawal) {
        (,, ArbiterGame game) = IGameList(disputeGameFactory()).gameAtIndex(gameIndex);
        require(anchorStateRegistry.isGameProper(game), OptimismPortal_ImproperDisputeGame());
        require(game.wasRespectedGameTypeWhenCreated(), OptimismPortal_InvalidDisputeGame());
        require(game.status() != ArbiterGame.GameStatus.CHALLENGER_WINS, OptimismPortal_InvalidDisputeGame());
        require(block.timestamp > game.createdAt(), OptimismPortal_InvalidProofTimestamp());
        require(game.rootClaim() == keccak256(abi.encode(output)), OptimismPortal_InvalidOutputRootProof());
        bytes32 hash = _hashWithdrawal(withdrawal);
        bytes memory slot = abi.encode(keccak256(abi.encode(hash, 0)));
        require(
            SecureMerkleTrie.verifyInclusionProof(slot, hex"01", nodes, output.messagePasserStorageRoot),
            OptimismPortal_InvalidMerkleProof()
        );
        provenWithdrawals[hash][msg.sender] = Proof(game, uint64(block.timestamp));
        proofSubmitters[hash].push(msg.sender);
    }

    function finalizeWithdrawalTransactionExternalProof(Withdrawal calldata withdrawal, address submitter)
        external
        whenNotPaused
        onlyValid(withdrawal)
    {
        require(!_isPaying, OptimismPortal_NoReentrancy());
        bytes32 hash = _hashWithdrawal(withdrawal);
        Proof memory proof = provenWithdrawals[hash][submitter];
        require(!finalizedWithdrawals[hash], OptimismPortal_AlreadyFinalized());
        require(proof.timestamp != 0, OptimismPortal_Unproven());
        require(proof.timestamp > proof.game.createdAt(), OptimismPortal_InvalidProofTimestamp());
        require(block.timestamp > proof.timestamp + proofMaturityDelaySeconds, OptimismPortal_ProofNotOldEnough());
        require(anchorStateRegistry.isGameClaimValid(proof.game), OptimismPortal_InvalidRootClaim());
        finalizedWithdrawals[hash] = true;
        if (ethLockbox != address(0)) Lockbox(ethLockbox).unlockETH(withdrawal.value);
        if (bridgeHook != address(0)) emit WithdrawalHeld(keccak256(abi.encode(hash)), hash);
        else completeWithdrawalTransaction(withdrawal);
    }

    function systemConfig() external view returns (address) {
        return address(this);
    }

    function guardian() external view returns (address) {
        return superchainConfig.guardian();
    }

    function respectedGameType() external view returns (uint32) {
        return anchorStateRegistry.respectedGameType();
    }

    function respectedGameTypeUpdatedAt() external view returns (uint64) {
        return anchorStateRegistry.retirementTimestamp();
    }

    function disputeGameFinalityDelaySeconds() external view returns (uint256) {
        return anchorStateRegistry.disputeGameFinalityDelaySeconds();
    }

    function numProofSubmitters(bytes32 hash) external view returns (uint256) {
        return proofSubmitters[hash].length;
    }

    function disputeGameBlacklist(ArbiterGame game) external view returns (bool) {
        return anchorStateRegistry.disputeGameBlacklist(game);
    }

    function completeWithdrawalTransaction(Withdrawal calldata withdrawal) public {
        _isPaying = true;
        bool success =
            SafeCall.callWithMinGas(withdrawal.target, withdrawal.gasLimit, withdrawal.value, withdrawal.data);
        _isPaying = false;
        // solhint-disable-next-line avoid-tx-origin
        require(success || tx.origin != address(1), OptimismPortal_GasEstimation());
        emit WithdrawalFinalized(_hashWithdrawal(withdrawal), success);
        if (!success && ethLockbox != address(0)) Lockbox(ethLockbox).receiveLiquidity{value: withdrawal.value}();
    }

    function paused() public view returns (bool) {
        return superchainConfig.isLocalOrGlobalPaused(ethLockbox == address(0) ? address(this) : ethLockbox);
    }

    function disputeGameFactory() public view returns (address) {
        return address(anchorStateRegistry.disputeGameFactory());
    }

    function _hashWithdrawal(Withdrawal calldata w) private pure returns (bytes32) {
        return keccak256(abi.encode(w.nonce, w.sender, w.target, w.value, w.gasLimit, w.data));
    }
}
